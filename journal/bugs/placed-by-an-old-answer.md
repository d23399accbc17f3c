# A neighbour's old answer placed a switch on a wrong cable

**Found by** a tester, in [the second fix of K5](link-reports-and-false-clones.md).

**How it showed.** A leaf's only cable was moved to a switch that is not its neighbour, while the true neighbour's agent was down. The leaf was not [misplaced](../../docs/fabric.md#which-cable-is-which), and a commit on it was `COLLECTED`.

**Cause.** A neighbour's word that the bound instance has answered outlasts its stream, and it placed any switch. By reading, the original's answers would likewise have placed a copy of its tables on a wrong cable.

**Fix.** That word only outweighs another neighbour's. A switch that has found a wrong link can ask, so it needs an answer of its own.

**Test.** `WrongLinkTest.aSwitchThatFindsItselfElsewhereIsNotPlacedByANeighboursAnswer` fails without it.

**Cost.** None.
