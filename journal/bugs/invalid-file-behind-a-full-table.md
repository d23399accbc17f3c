# A full table hid that a folder's file was invalid (3-T73)

**Found by** a model testing the clients, at `a963ec6e`.

**How it showed.** An ambiguous change needed the room that another of its folder gave up. That one was committed, and the first was then refused.

**The cause.** A dry run judges room before the rules, so that an oversized change is refused quickly. It is the sibling of [3-T34](invalid-file-behind-a-conflict.md).

**The fix.** The command validates such a change itself, with the controllers' own code.

**The test.** `ManyTenantsIT.anInvalidFileStopsItsFolderThoughItAlsoLacksRoom`.

**The cost.** The command reads the fabric and that tenant's policy.
