# A new agent put back a stranger's entry (U11)

**Found by** the simulation's seed 9081878.

**How it showed.** `FOREIGN_WRITE_MENDED` failed: an agent answered a survey 7 ms after a stranger had deleted an entry, and had not written that again.

**Cause.** The entry was the stranger's own, with no tenant's cookie, and was there when the agent took over. Until its first survey an agent keeps all such entries as fixtures (`Upkeep.keep`),
so it put this one back eight times. `DriftWatch` then took it for the agent's. The first survey brought the true fixtures just as the entry was deleted again, and the agent rightly left it out.
So the answer was not at fault, and this is not K9. The fault is that a stray came back before then.

**Fix.** None was tried. The agent would have to tell strays from the fixtures of any release, with no controller.

**Test.** `SimulateCommandTest.aNewAgentDoesNotPutBackAStrayThatItFound` is expected to fail.

**Since mended:** see [the later entry](unsafe-bridges-are-repaired.md).
