# A blocked machine that returned on another switch passed its block (3-T47)

**Found by** a model testing the clients, at `6a131e5b`.

**How it showed.** A block on leaf-1 named a machine's address. One file left the machine out, and the next had it on leaf-3. Both were accepted, and its packets arrived.

**The cause.** A block follows a move, and moves are found by comparing a file with the last one only.

**The fix.** A file is refused if it adds an endpoint whose address a block names, unless its switch has that block too.

**What we didn't do.** Copying the block could stop too much: it may have been put at a target's edge, to keep the machine from that target alone.

**Wider prefixes.** The first mend passed over blocks of a wider prefix, which a model testing it found. They now count if they stop every endpoint of that prefix at its own switch. Otherwise the block is a local one, and every
new endpoint of the prefix would be refused for it. So the policy remembers which machines have left a blocked prefix (`Absence`), and only those are refused.
Earlier files could tell that too, but they expire. A narrower copy of the block would go on stopping the machine after the block's deletion, so the note is a rule for IP protocol 0, which no packet reaches.

**Blocks that name no source,** such as one of a port, follow a move, but left no note. A model testing the second mend found that. They now leave one too, with the port if they name it.
A block that shields an endpoint on its own switch doesn't, since it stops the machine wherever that is (`FileCommitTest.aMachineThatWasLeftOutDoesNotReturnPastABlockOfItsPlace`).

**The test.** `FileCommitTest.aBlockedMachineThatWasLeftOutDoesNotReturnElsewhere`, and the two after it.

**The cost.** A block that was set in advance, for a machine that is new, gets that refusal too. Each absent machine takes one entry.

**What became of it.** Machines that were left out before release 0.6.0 had no note, and three more kinds of return were found. Release 0.7.0 [replaced all of the above](../decisions/blocks-belong-to-addresses.md).
