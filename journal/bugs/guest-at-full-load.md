# A slow restart of Open vSwitch closed whole links (3-T49)

**Found by** putting back what had been taken out of [the guest's run](../decisions/kernel-guest.md) after it failed: the second spine, three quarters of the datagrams, and the underlay.

**How it showed.** All runs were on shared, busy cores.

| run | outcome |
|---|---|
| BFD every 20 ms, as agents set it | The agents fell silent. It was stopped after 90 s of the first step |
| BFD at Open vSwitch's own pace | No loss through 85 commits, the failover and the upgrades. In the restart, each tenant lost about 240 datagrams, also the two with explicit paths |
| The same, with only the restart | Only the tenant on the underlay lost any: 163, in the three seconds after `flow-restore-wait` ended. The kernel counted no lost upcall |
| The lighter traffic and explicit paths, over two spines | One tenant lost 64, in the same three seconds. By the kernel's counts they died in spine-2, whose agent had been the first to serve |

**A wrong guess** was BFD, since both ends of every session start down together. The last run has none.

**The cause.** After `hitless-restart-ovs`, a link closes unless it answers within 13 s. That time ran from the agent's return, but no answer can arrive until `flow-restore-wait` ends, which waits for every bridge of the daemon. With four bridges that took over 13 s.

**The fix.** The time stands still until the wait has ended. The guest has its traffic, its second spine and the underlay back. Its BFD stays at Open vSwitch's own pace.

**The tests.** `UnprovenLinksTest.silenceCountsOnlyOnceTheRestartHasEnded`, and `audit.kernel`.

**The cost.** A cable that is moved during the restart closes 13 s after the restart's end, and not after its agent's return.
