# Two dead listeners made a proof void (3-T13)

**Found by** a model testing the core.

**How it showed.** With one voter of three and two listeners dead, a plain restart of another voter stopped all commits.

**The cause.** The silent listeners were counted as possible voters, so the two with proofs were no majority.

**The fix.** The [same rule](deposed-leader-ends-the-doubt.md) ends this doubt: those two can't have forgotten a change of members. A lone voter still waits for all that it was started with.

**The test.** `KnownVotersTest.aMajorityThatHasForgottenNothingDoubtsNobody`.

**The cost.** None.
