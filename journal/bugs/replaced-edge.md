# A revocation was collected beside an edge that had been replaced

**Found by** a tester of [the fix of K9](switches-in-doubt.md#an-edge-that-was-removed).

**How it showed.** A host was revoked on an edge whose agent was down, as was the spine's. One edit removed the edge and entered a new one on the same ports of the spines.
The revocation was `COLLECTED`, and the host got in until the spine's agent returned and closed the port.

**The cause.** The ledger noted a switch as having lost a link only if the port was in no link afterwards.

**The fix.** It compares what each port leads to. Like the first fix, it begins with format level 5.

**The test.** `RemovedEdgeTest.norIfTheSameEditGivesTheLinksPortToANewSwitch`, which failed without it.

**The cost.** Such a revocation stays `COMMITTED` until the neighbour is heard, also if the old edge has been unplugged.
