# An adopted switch lost its machines to a new bridge or a new id (TO3, TO4)

**Found by** a tester, at `879a69dc8`.

**How it showed.** After the old bridge was made anew, every tenant there stayed dark while `keep` ran, and `adopt status` exited with 0. Another `prepare` brought back only the machines with an `iface-id`.
And a running machine that was given an `iface-id` was cut off for good.

**The causes.** Only `prepare` made the trunk, and the report counted only flows. An interface without an id was known by its row alone, so both a new row and a new id gave its patch another identity.

**The fix.** Whatever writes the steering flows then makes the trunk if it is missing, and the report counts its absence. The trunk comes after the flows, since a new bridge may have a `NORMAL` flow.
The gate remembers each such interface's bridge, name and first row. One that has the name and asks for the number on another bridge keeps that identity, which is the agent's own rule.
When a row gets an id, its patch stays, and one transaction changes the patch's id and all that the agent has stored about it.

**The test.** `AdoptionIT.aMachineKeepsItsPortOnABridgeThatIsMadeAnewAndWhenItGetsAnId`.

**The cost.** One more key in the gate's row for each port without an id, and three more queries in each round of `keep`.
