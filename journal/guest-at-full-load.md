# At its full load, the kernel's guest loses packets in the restart of Open vSwitch (3-T49)
<!-- topic: Bugs -->

**Found by** putting back what had been taken out of [the guest's run](kernel-guest.md) after it failed: the second spine, three quarters of the datagrams, and the underlay.

**How it showed.** All runs were on shared, busy cores.

| run | outcome |
|---|---|
| BFD every 20 ms, as agents set it | The agents fell silent. It was stopped after 90 s of the first step |
| BFD at Open vSwitch's own pace | No loss through 85 commits, the failover and the upgrades. In the restart, each tenant lost about 240 datagrams, also the two with explicit paths |
| The same, with only the restart | Only the tenant on the underlay lost any: 163, in the three seconds after `flow-restore-wait` ended, while all sessions were down. The kernel counted no lost upcall |

**The cause** is not traced. One daemon runs all four switches, so both ends of every BFD session start down together, which can't happen with a daemon for each switch. That may explain the third run, but not the second.

**No fix** has been tried. The usual run has its second spine again.

**The test.** The stage `kernel-at-full-load`, in which losses during the restart are expected. It fails for a mixed or stale packet. After any other trouble it is reported as skipped, since starved cores can cause that; the usual run fails for it.
