# A change in JSON passed for what its `source` compiles to (3-T87)

**Found by** a model reading the compiler.

**How it showed.** A deny was committed in JSON with the tenant's file as its `source`, as by a client that reads a policy, edits it and sends it back. The next file lifted the deny, and was not refused.

**The cause.** The last version whose source is a network was taken for that network's rules. Saved plans and rollbacks around a drain rely on that.

**The fix.** If a change brings the tenant's last file, the owner compiles that file and compares (`CompiledPolicies`). If they differ, the version is stored without the source, and so is a change in JSON like any other. No format changed.

**What failed.** Comparing whole policies. Paths depend on what was down or drained when the plan was saved, and the second random network already came out otherwise. So paths are left out.

**The tests.** `NetworkCommitTest.aChangeThatBringsTheLastFileAsItsSourceIsNotUndoneByTheNext` and `aSavedPlanOfTheLastFileCountsAsCompiled`, and `CompilerTest.aPolicyComesFromItsFileWhicheverPathsItWasGiven`.

**The cost.** A change whose source has the word `endpoints` goes to a worker, and takes up to four compilations if that is the last file. A plan of that file which another release has compiled differently loses its source too, and the next file then needs `--overwrite`.

## What is left

A change that brings a *new* file is believed, and so is one that alters only paths. Programs send rules that they have compiled themselves, perhaps with another release, as workloads do for their first policies.
Those can't be told from an edit, and to doubt them would refuse all their later files. `NetworkCommitTest.norIsOneThatBringsANewFile` is expected to fail.
