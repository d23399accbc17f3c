# A drain stopped a deny of a tenant that had a block on its path (3-T33)

**Found by** a model testing the clients, at `6a131e5b`.

**How it showed.** A tenant had a block on its `throughOneOf` switch, which began to drain. A file that only added a deny was refused.

**The cause.** `apply` chose the best paths, which left that switch, and then rightly refused to take traffic around the block. Explicit paths and dead links had the same fault.

**The fix.** If the best paths would get around a block, the file is compiled again with a preference for the paths in use. `recompile`, by which a drain moves tenants, still refuses.

**The test.** `FileCommitTest.aDenyCanBeAddedThoughThePathOfABlockDrains`.

**The cost.** Such a file is compiled twice.
