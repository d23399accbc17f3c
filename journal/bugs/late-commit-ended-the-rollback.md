# A commit after the confirm window stopped the rollback for good (3-R3)

**Found by** a model testing rollouts.

**How it showed.** An agent was down over the end of a window of 3 s, and an unrelated commit waited for it. That commit went first, 12 s late, on top of the unconfirmed deny. No rollback followed, and no alarm.

**The cause.** Any commit ends a window, and requests went in the order of their arrival. A rollback that waited for a switch was overtaken, or aborted for a commit that didn't need that switch.

**The fix.** Once the window is over, the owner begins only the rollback or a confirmation, and aborts a wave that is still preparing. The others wait, and at their deadline are refused with the way out. The ledger is as it was, so no level is needed.

**What we didn't do.** An unrelated commit could pass if the rollback undid only its own version's edits afterwards. But that makes a policy which nobody has asked for, and which may be invalid.

**The tests.** `RollbackTest.aCommitThatStillAwaitsASwitchAtTheEndOfTheWindowFollowsTheRollback` and the two after it, which failed without the fix. Two older tests there expected a late commit to abort the rollback, and now expect the opposite.

**A bug in the fix.** A model testing it found that a switch which is in the way (rule 2) stops the confirmation too, so the tenant could not be moved off. In just that case commits are no longer held: only one that leaves
the switch can begin, and it raises an alarm. The test is `FailedCommitTest.aTenantThatCanBeNeitherRolledBackNorConfirmedCanBeMovedOff`.

**The cost.** While a rollback waits for a silent switch, its tenant can commit nothing else until someone confirms.
