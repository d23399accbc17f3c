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

## What is left

- **Y2:** a leader that loses only large packets is not replaced, since its heartbeats are small. One idea is to pad heartbeats to 9,000 bytes while an append is overdue, so that the fault becomes a plain cut. Both connections to a follower would need that, because either resets its election timer.
- Controllers whose deciding threads are all stuck alike still say that they are ready.
- The command line and the Java client wait for gRPC's own time limit before they try a name's second address.
