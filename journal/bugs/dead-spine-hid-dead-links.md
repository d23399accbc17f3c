# Beside one dead spine, new paths crossed links that were down (LI3)

**Found by** a tester of 0.9.0, in a fabric of 510 leaves.

**How it showed.** One spine was off, and eight leaves had lost another link. Files with explicit paths were answered without a warning, and five of the eight tenants lost every packet.

**The cause.** `LinkStates.noteIn` told the compiler of no fault at all once over 500 switches had one, since it took that for a fabric that is starting. Every neighbour of a dead spine has one.

**The fix.** Only unproven links are left out then.

**The test** is `ManyFaultyLinksTest`, which failed first.

**What it costs.** While a large fabric starts, each file and edit now has the deciding thread walk all faults, as it does below 500 switches.
