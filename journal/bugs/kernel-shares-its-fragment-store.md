# On the kernel datapath, one tenant's lone fragments stop another's fragmented datagrams (3-X5)

**Found by** a model testing with Linux hosts, at `9af0c8e3`.

**How it shows.** One tenant sent a few thousand first fragments whose rest never came. Another tracked tenant then got 0 of 20 allowed datagrams of 3,000 bytes, and 20 of 20 small ones.

**The cause.** `ct` reassembles in the network namespace's queue, which all zones share, up to `net.ipv4.ipfrag_high_thresh`. Its 4 MiB were full at 1,676 fragments, and Linux keeps each for 30 s.
[The agent's bans](../decisions/fragment-floods.md) watch only the user-space store. IPv6 has a like queue, which was not tried.

**It is narrowed.** An agent that tracks on the kernel datapath raises both stores to 256 MiB and lowers both time-outs to 5 s (`KernelTracker`). By the figures above, a flood then needs about 20,000 large fragments a second.
At first it set only those of its own network namespace, and the tester's script, which gives each switch another, still showed the bug. It now also enters that of `ovs-vswitchd` (`NetworkNamespace`), which takes `CAP_SYS_ADMIN` and a sight of that process.

**What would end it** is a limit for each zone, which Linux lacks. These were worked out, and not built:

| option | why not |
|---|---|
| A meter for each tenant's fragments | It can't tell lone ones, so it drops honest traffic above the same rate |
| A ban, as in user space | The store can't be listed, and no entry can count last fragments, so the busiest honest tenant looks like the culprit |
| [Judging fragments before the tracker](tracker-loses-fragments.md) | The kernel gives a datagram back whole, so a reply whose later fragments are allowed by themselves would arrive with those twice |

**The test.** `python3 -m audit.kernel` ends with a flood of 3,000, which must cost nothing. It then puts Linux's defaults back, in place of a faster flood, and says whether the bug showed. `KernelTrackerTest.theStoresOfTheDaemonsOwnNetworkNamespaceAreWidened` has the other namespace.

**The cost.** A flood can take 256 MiB of the machine's memory for each version of IP. The machine's own IPv4 datagrams must be whole within 5 s too.
