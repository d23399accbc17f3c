# Going back to 0.3.0 after `adopt complete --undo` cut every tenant off (3-T46)

**Found by** a model testing the operator's tools, at `6a131e5b`.

**How it showed.** At level 6, the undo was followed by step 1 of going back. Within 5 s all packets were lost, and `adopt status` called the tenant `old`.

**The cause.** [The undo](undo-forgot-new-attachments.md) stored a new stage, `completed`, at any level. The `hitless-steer` of 0.3.0 wants no flow for a stage that it doesn't know, and deleted them.

**The fix.** At level 6 the undo has each switch store `finished`, and note the IPv6 under a key that 0.3.0 ignores. Both forms are read, and repeating the undo rewrites what 0.4.0 stored.

**What we didn't do.** Storing that form at every level is simpler, but 0.4.0 ignores the note too, so going back to it at level 7 would cut IPv6.

**What is left.** At level 6, going back to either release leaves IPv6 to the old flows, as the undo of 0.3.0 always did. We found no form that 0.3.0 reads as `finished` and 0.4.0 as `completed`. Flows under a cookie that they ignore would outlast their `adopt back`, and steer for ever. The changelog has the step. `AdoptionIT.goingBackAtLevel6KeepsIpv6Steered` runs the script of 0.3.0, and is expected to fail.

**The test.** `AdoptionIT.ipv6AndLearningOutlastTheUndoOfACompletion` checks the stored form. The choice by level was run with the release 0.3.0 itself, outside CI.

**The cost.** One more key for each attachment in the switch's database, at level 6.
