# A commit that one switch declined stopped its tenant's others

**Found by** a tester, on Open vSwitch, with a table that was smaller than the fabric said.

**How it showed.** While that commit waited for its deadline, a deny on a healthy switch was refused as `TIMED_OUT`.

**Cause.** A wave made way for other commits only if one of its switches was down. One that declines is up.

**Fix.** Such a wave is now aborted after a second too, if other commits wait or share it. Those of its commits that need the switch then sit out for a second, and share no wave again, so that
nothing else fails with them. If the switch declines the undo as well, no commit that adds to it begins until it takes a write, since a second abort would put it [in the way](in-the-way-of-other-commits.md). No record changes.

**Test.** `DecliningSwitchTest`.

**Cost.** The other commits still wait up to a second for each declined commit that has its turn. A commit whose switch stops declining may begin a second later than it would have.

**A second reader** read the change, and ran the drill `declined-commit` once on Open vSwitch, which passed. A declined commit beside a handover or an automatic rollback was not tried.
