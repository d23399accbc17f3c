# A large rollback was undone because its agent was busy with it

**Found by** a tester, who ran [the rollback of 400,000 rules](windows-that-failed.md) again after its fix.

**How it showed.** As before, but with an alarm: six attempts ended as `SWITCH_UNREACHABLE` in 104 s, and nine of another tenant's ten commits to that switch were refused.

**The cause.** An attempt could pass its 10 s only while its switches were up. On a busy machine an agent takes so long over such a write that it ends its streams,
and it is silent until the write is done, for 10 to 40 s. So the attempt was undone, which took as long again.

**The fix.** An attempt that has begun waits for a silent switch for five minutes. The same case was then rolled back at the first attempt, in one run.

An automatic rollback also no longer compares the old rules for ambiguity, since they were valid. That can take [over 10 s](../decisions/ambiguity.md), or more than its budget, which is for one
change and not for a policy that many have made. This was found by reading: a rollback of 984,000 rules with 2,000 actions passed without it.

**The tests.** `RollbackTest.aRollbackOutlastsAnAgentThatIsSilentWhileItWrites` and `aRollbackDoesNotCompareTheOldRulesAgain`, which failed without it.

**What it cost.** If a switch dies during an attempt, the others hold its prepared rules for five minutes instead of 10 s. A commit of the tenant still ends that at once.

**What is left.** Other tenants' commits to a switch wait while it takes one large write, and two of three were refused in that run. Any commit of the tenant, even one that
would be refused, undid an attempt that was past its 10 s, which [has been mended](commits-that-undid-others.md).
