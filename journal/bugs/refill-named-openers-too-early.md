# After a reboot, an evicted edge applied a refused commit (3-T104)

**Found by** a model reading the code, and shown on real processes and Open vSwitch, in an upgrade from 0.3.0.

**How it showed.** A refused commit stayed prepared on an edge whose agent had died. That edge was evicted, the level was raised, and the tenant's other edge rebooted. Then 10 of 10 packets were delivered by the refused commit's rule, and none before the reboot.

**The cause.** An edge begins to set [the opener's bit](connection-the-wrong-way-round.md) with the first series that it stamps after the raise. To a blank switch with a new agent, the tenant's old series looked like that. The evicted edge knew no such bit, and gave those packets to its newest row.

**The fix.** From level 9 a write says whether one of its tenant's leftovers is silent, and the edge then doesn't begin to set the bit.
Never setting it in a refill would need no message, but would bring 3-N4 back after every reboot.

**The tests.** `FailedCommitTest.writesSayWhileASilentSwitchMayHoldAFailedCommit` and `ConnectionOpenersTest.aRefillNamesNoOpenerWhileASilentSwitchMayMisreadIt`.

**The cost.** An edge that is refilled at such a time lacks the fixes of 3-N4 and 3-N7 for that tenant until its next series, even if the silent switch is up to date.
