# Two threads could store a term at once (3-T22)

**Found by** a model reading the source of Ratis 3.3.0, after a tester's lead.

**How it showed.** In a test with real members, a candidate's term rose while another thread held the lock under which terms and votes change. No harm was seen on real processes. By the source, a later term that arrives during the candidate's sync
is written to the same temporary file. One of the two renames then fails, and the controller stops as if its disk were damaged. No vote is counted twice, since granting one ends the member's own election.

**The cause.** `LeaderElection` locks a wrapper of the server, and everything else locks the server.

**The fix.** `RatisInternals.amendElection` takes the server's lock around that step, and leaves the step out if the election has ended meanwhile.

**The test.** `SlowDisksTest.aCandidateStoresNoTermWhileAnotherThreadMay`.

**The cost.** A candidate answers no vote or append during its own sync.
