# A new machine passed a block of its prefix (3-T74)

**Found by** a model testing network files, at `a963ec6e`.

**How it showed.** A file added a machine of a blocked prefix on another switch. It should have been [refused](blocked-machine-returned-elsewhere.md), and its packets arrived. Either the prefix's only machine had moved before, or the block named a port, and its switch had the default route at another.

**The cause.** The check took only an equal block for the same, and not the narrower copy that follows a move. So the prefix seemed to have an unblocked machine. It also trusted any block to follow a move from the default route, which one for another port doesn't.

**The fix.** A machine counts as stopped if its switch blocks its own part of the prefix. The exception for default routes looks at the port.

**The test.** `FileCommitTest.aBlockStillGuardsItsPrefixOnceAMachineHasTakenACopyAlong`, and the one after it.

**The cost.** Those files are refused, as the manual says.
