# One machine's old note could hide a spare's promotion (LG8)

**Found by** a model that read the changes of release 0.10.0. It was never seen on real processes.

**How it showed.** Voters a and b make the spare d a voter in place of c. Later a is put back whole from before that, b is a new machine, c returns, and d is silent. The cold start then left d out, although only d had the later commits.

**The cause.** Two notes of three that the members have not changed were enough. That of c is true as far as c knows, so the start rested on a's alone.

**The fix.** A silent listener is left out only if its promotion would take two machines whose notes are wrong. The gate can't tell this case from a loss of power beside one new machine and a dead spare, so [that start waits too](../decisions/spare-without-weakness.md#whom-a-cold-start-may-leave-out).

**The tests.** `KnownVotersTest.aSilentListenerIsAwaitedUnlessItsPromotionWouldTakeTwoMachinesThatHaveForgotten`.

**The cost.** After a loss of power beside a dead spare and a voter on a new machine, the start must be forced. An emptied data folder alone doesn't cause that, since its machine's note is kept elsewhere.
