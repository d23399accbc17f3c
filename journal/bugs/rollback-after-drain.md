# After a drain, `rollback` undid nothing (3-A8, 3-F8)

**Found by** two models, testing the clients and the fabric.

**How it showed.** A bad file was applied, and a drain moved its tenant. `rollback` exited with 0, and the bad rule stayed. Going back to a version that had added a block was refused.

**The cause.** The drain's commit was taken for the last change, and the version before it was compiled onto the same new paths. A block's version has no file of its own to compile.

**The fix.** A drain's commits have request ids that begin `moved-by-drain-`, and are passed over. So is any version whose new paths give the present policy, which covers older history and moves by `apply`.
The file is the last one as of that version.

**What we didn't do.** A mark on every `recompile` would need a format level, and would pass over one that changed more than paths.

**The test.** `NetworkFilesIT.aRollbackAfterADrainUndoesTheChangeBeforeIt`.

**The cost.** While anything drains, `rollback` also reads the present policy and the dead links.
