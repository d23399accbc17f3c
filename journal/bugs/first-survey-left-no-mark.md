# A guard that came with an agent's first survey left no mark (3-T9)

**Found by** a model testing the operator's tools.

**How it showed.** A guard was added while the agents were down. The controllers later started from older disks, and `switch release`, which must refuse to erase anything, erased it.

**The cause.** A first survey never raised the mark, so that an agent's upgrade writes nothing.

**The fix.** It raises the mark if its guards or links differ from the tables'.

**The test.** `FirstSurveyTest`.

**The cost.** One more entry in a bundle that is written anyway.
