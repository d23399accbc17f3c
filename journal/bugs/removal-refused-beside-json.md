# A machine could not be removed while its tenant had a change in JSON (11-N14)

**Found by** a model that read the known issues of release 0.9.0.

**How it showed.** One rule that was added by hand got every edit refused, so a machine that had to go went on sending.

**The cause.** An edit compiles the whole policy from the file, which would undo that rule.

**The fix.** For a removal, `OtherChanges` compiles the tenant without those changes, and commits only the difference. The file's note says that its rules are not the tenant's alone, so later files are still refused.
To take only the attachment away was rejected, since the tenant could then never get back to its file's rules without `--overwrite`.

**The test.** `WayBackTest.aMachineLeavesThoughTheTenantHasAChangeInJson`.

**The cost.** It needs format level 13. The removal is still refused if it rewrites rules on a switch where the change has deleted a rule or matches a group, or if it brings new priorities there. The new rules could then let through what the change has stopped.
