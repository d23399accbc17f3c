# Controllers did not mend common faults of addresses, logs and proxies (Y3 to Y7, Y9)
<!-- topic: Bugs -->

**Found by** reading other systems' bug reports, and trying each on real processes in network namespaces.

| bug | cause | fix |
|---|---|---|
| Y3: two controllers swapped addresses, and half of the commits failed for good | The streams between controllers took any controller's certificate | The handshake demands the certificate of the controller that was meant |
| Y4: a log that nobody read stopped all commits | The deciding thread wrote to the standard error itself | `ServerOutput` puts a queue of 4 MiB in front of it, in controllers, hubs and agents |
| Y5: a name's second address was never tried | Each dial started over before gRPC gave the first address up | TCP gets 1 s for each address, and a dial that is still connecting gets 4 s |
| Y6: an agent forgot controllers at IPv6 addresses | Its note had no brackets, and one bad line voided all | It writes brackets, reads both forms, and warns of a bad line |
| Y7: a name that didn't resolve wrote 700 lines a second | gRPC warns at each dial, and there were sixty a second | One line says so, and such an address is dialled twice a second |
| Y9: `backup --to` failed behind a proxy that spreads calls | Reads went to controllers that lacked the copy | A request names the backup's controller. The others answer with a 503, and the client asks again |

**Options that were turned down,** by reasoning:

- Logback's own asynchronous appender doesn't count what it drops, and misses stack traces and the JDK's logging. The command line would also lose the order of its output.
- gRPC can shuffle a name's addresses. That would slow down every cluster whose first address is the good one.
- Controllers could pass a backup's pieces on to each other. That takes a new call between them, and sends every byte twice. Asking again costs a few small calls for each 4 MiB.

**The tests** are `MutualTlsTest`, `LogQueueTest`, `ControllerListTest`, `PeerConnectionTest` and `RepeatedCallTest`. They were not run against the code without its fixes. Y5 has none.
The scripts that found the six bugs, which failed on 0.6.0, each passed once on real processes.

## An agent gave a controller's name up (Y3's sibling)

**Found by** rotating the addresses of three running controllers beside a running agent. A minute after the names were right, one controller still reached the switch only through another.

**The cause.** Two streams to one controller would replace each other, so an agent or a hub drops the second address, and remembers where it led until the list of members changes. A name that had another's address for a moment was thus never dialled again.

**The fix.** A controller's list has one address for each member. If it names the dropped one too, that is tried again after 10 s. An address that is only another spelling is not, as before.
The agent may drop the right one of the two, and dials a name's last known address first, so it can take three tries. In namespaces it was back on the direct path after about 20 s.

**The cost.** While a name stays wrong, each try replaces a working stream.

**The test** is `StolenControllerTest.ofTwoListedAddressesThatLedToOneControllerNeitherIsGivenUp`, which failed without the fix.

## Large packets, stuck threads and clients

**Y2:** a leader that lost only large packets was not replaced, since its heartbeats are small.

| option | |
|---|---|
| The leader resigns when no majority stores its entries | It may have none to send, since the followers' parcels don't get to it either |
| Pad the heartbeats while an append is overdue | The same holds, and both connections to a follower would need it |
| Each follower sends the leader 10,000 bytes every 2 s | **Chosen** (`LargePacketCheck`). After three failures, while it hears the leader and another voter gets such calls, it counts the leader as missing. A majority must agree, so one bad path causes no election |

The first version passed its test and failed on real processes: such a leader leaves both followers behind, so neither was fit to stand. They now stand all the same, and no leader hands over to a voter that loses large packets.
In network namespaces, commits of 100 rules were then back after 17 s, where none had got through in 45 s.

A controller whose deciding thread has stood still for 10 s is no longer ready, whatever the others do. The command line and the Java client give each of a name's addresses 1 s, as controllers do.
