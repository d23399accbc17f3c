# A newcomer that died held up every change of members

**Found by** a second reader of the fixes of members.

**How it showed.** A second reader ran the random test of members with a fix taken out, and a newcomer's Ratis shut down while it was being added.
The leader still waited for it five minutes later. By reading, it refuses every other change meanwhile, and a handover too.

**The cause.** Ratis gives a newcomer up after 30 s of silence, but looks only when that one succeeds, or when nothing has happened for half a second. Under steady
commits neither is ever so. When it does give up, it also stops feeding each listener that this leader has added, because it never marks those as caught up.

**The fix.** The `Replicator` has Ratis look after each attempt, and marks a listener as caught up once the list of members has it.

**The test.** `MembershipTest.aNewcomerThatDiesIsGivenUpAmongCommitsAndNoListenerWithIt`, which takes those 30 s. Without the fix its listener
got no more entries. The wait itself did not show in that run, probably because the starved machine left a gap between two commits.

**The cost.** An `add` whose newcomer takes no Raft traffic for 30 s now fails on a busy cluster, as it did on an idle one. One more use of reflection.

**A second reader** killed a newcomer among commits on real processes, beside a listener. The listener was still fed 100 s later, and a second `add` succeeded. The first had not
answered by then, probably because its newcomer was listed already, and `add` gives such a one five minutes. So that run did not show Ratis giving one up.
