# A change in JSON passed for what its `source` compiles to (3-T87)

**Found by** a model reading the compiler.

**How it showed.** A deny was committed in JSON with the tenant's file as its `source`, as by a client that reads a policy, edits it and sends it back. The next file lifted the deny, and was not refused.

**The cause.** The last version whose source is a network was taken for that network's rules. Saved plans and rollbacks around a drain rely on that.

**The fix.** If a change brings the tenant's last file, the owner compiles that file and compares (`CompiledPolicies`). If they differ, the version is stored without the source, and so is a change in JSON like any other. No format changed.

**What failed.** Comparing whole policies. Paths depend on what was down or drained when the plan was saved, and the second random network already came out otherwise. So paths are left out.

**The tests.** `NetworkCommitTest.aChangeThatBringsTheLastFileAsItsSourceIsNotUndoneByTheNext` and `aSavedPlanOfTheLastFileCountsAsCompiled`, and `CompilerTest.aPolicyComesFromItsFileWhicheverPathsItWasGiven`.

**The cost.** A change whose source has the word `endpoints` goes to a worker, and takes up to four compilations if that is the last file. A plan of that file which another release has compiled differently loses its source too, and the next file then needs `--overwrite`.

## Every source is checked

At first a change that brought a *new* file was believed, and so was one that altered only paths or a port of delivery. From release 0.7.0 every source that reads as the tenant's network is checked, in a first commit too.
The rules, blocks aside, must equal those stored with the last file, if it is that file, or else what `apply` would give now, with the links that are down. The first case needs no compiler, so it recognises the policies of every release.

Programs may have compiled with another release, as a workload's first policies are. So the forms of earlier levels count too, and the stages that only decide who opened a connection are left out of the comparison.

A wrong guess: "the second random network came out otherwise" was no fault of exact comparison. The test put each new policy on top of the last instead of replacing it.

The cost is that a plan of explicit paths which a drain or a failure has outdated loses its source, with a warning, and that a first policy with a source is compiled once on a worker.
The tests are `NetworkCommitTest.norIsOneThatBringsANewFile` and the two after it.
