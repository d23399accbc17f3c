# A file took traffic around a block (3-N5)

**Found by** a model testing network files.

**How it showed.** Blocked packets arrived after `through` was taken out of a file, and after a blocked host inside a prefix became an endpoint elsewhere.

**The cause.** Only new rules that send on counted as a change of path. A block followed an endpoint only by an equal name or prefix.

**The fix.** Paths also change if a delivery replaces such a rule, if one is deleted while its packets still arrive, or if addresses go to another switch. `Move` finds every endpoint that gets
addresses of another, and the block follows for those.

**What we didn't do.** Every new machine takes its address from the default route, and would inherit all blocks of the gateway's switch. So there only a block that names its address follows.

**The test.** `FileCommitTest`.

**The cost.** While a tenant has a block on a path, a few more files are refused.
