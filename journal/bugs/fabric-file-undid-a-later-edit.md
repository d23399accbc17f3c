# `fabric apply` ended a drain that came while it was on its way (3-T6)

**Found by** a model testing the operator's tools, and one testing the clients.

**How it showed.** A file that only added switches was held up in a proxy. Meanwhile a spine was drained and a leaf added. The file then undid both, with no `--yes`.

**The cause.** The command judged the file against its own earlier read, and sent it with no condition. For the same reason it refused a repeat under a request id that the cluster would have answered.

**The fix.** From level 7, without `--yes` or a revision, the request has `undoNothing`, and the controller judges it against the very revision that it replaces. The command leaves a possible repeat to the cluster.

**What we didn't do.** Sending the revision that was read would make a repeat differ from its first attempt. At first the flag did so too, as a model testing the fix saw, so it is no part of the fingerprint.
We also sent it at every level, and controllers of 0.3.0 refused the unknown field.

**The test.** `FabricFileTest`, and `AnswersAfterAChangeTest.aRepeatedFabricFileIsLeftToTheClusterToJudge`.

**The cost.** That refusal now uses up its request id, as every other does.
