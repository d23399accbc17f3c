# Small commits that waited for a dead switch killed their owner (A5)

**Found by** the review of `9aeba45`.

**How it showed.** 900 commits, each adding a rule to 20 large slices and to a dead switch, left 5.8 GiB live on their owner.

**The cause.** Each kept its draft, with a copy of every slice that it touches, and no budget counted that. Nor did one count the job of a call that
had ended, which kept its change until its turn at a worker.

**The fix.** The draft of a commit that is held back counts towards its tenant's share, once for each 64 KiB. So a tenant's waiting drafts take
64 MiB, or one draft if that is larger. `Workers` lets go of unwanted jobs ten times a second.

Keeping only the difference was not built: a `replace` of a few bytes has a difference as large as its tenant.

**The test.** `LargeChangeTest.theDraftsOfSmallCommitsThatWaitCountTowardsTheirTenantsShare`, and `WorkersTest.whatIsNoLongerWantedIsLetGoBeforeItsTurn`.
In the case that first showed it, the owner had 154 MiB live, and none of 1,995 commits of others failed.

**The cost.** Fewer commits of a large tenant may wait for a switch: about 140 that touch 20,000 rules, and 7 that touch 400,000. The others get a 503.

**A second reader** found two kinds of draft that still counted for nothing, both of rollbacks. One of a few rules holds its version's source, of up to 2 MiB, and
2,000 could wait. And many tenants' rollbacks were all worked out before any was examined, each as large as a version that no table holds any more. Both now
count, and one draft takes three quarters of its tenant's share at most, to leave room for its call's repeats. Two cases of `LargeChangeTest` showed them; no heap was filled.
