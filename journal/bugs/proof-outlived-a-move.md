# A proof vouched for an old disk after its member had run on another machine

**Found by** the model that built [the proof](../decisions/promises-in-memory.md). The fault model left the case out.

**How it showed.** In a test with real members, b moved to another machine and made a commit with a. Both died, and b returned to its first machine within ten minutes. That machine's note matched its disk, so b and c went on without the commit.

**The cause.** A machine can't see that its member has run elsewhere.

**The fix.** The others can. A start without a proof draws a random *lineage*, which later processes inherit with the proof, and every roll call states it. Each member notes the others' lineages in shared memory before it answers.
Such a start is let in only by a majority without that member, or by all, so every majority that would accept the older proof has a voter that knows a different lineage. The proof is then void (`Lineages`).
A member that has lost its own memory learns the lineages from those who let it in.

**What we got wrong.** Any other lineage at first voided the proof, even an earlier one from a voter that had been away. A model testing this fix stopped three voters of five so. Members now keep the lineages that have ended, and one
that any of them knows to have ended voids nothing.

**What we didn't do.** Keeping lineages in the log would miss a member that acknowledges entries before its own is committed.

**The tests.** `IntactDiskTest.aProofIsVoidOnceItsMemberHasRunOnAnotherMachine` and `OutdatedMembersTest.aVoterThatMissedARebootVoidsNoLaterProof`.

**The cost.** About 20 bytes for each lineage in a roll call, of 64 at most. Earlier releases neither state nor note lineages, so the note still expires after ten minutes.

**What is left (L10).** Beside a voter of a release before 0.5.0 the proof still counts, and `IntactDiskTest.soItIsBesideAWitnessOfAnEarlyRelease` is expected to fail. To void every proof there would stop commits at each restart beside a dead voter, in the middle of an upgrade.
