# Four of the check's seeds failed on 0.8.0
<!-- topic: Bugs -->

**Found by** the check's 3,000 seeds, after all the changes for 0.8.0 had been merged. None of the changes below has had a second reader.

## Seed 404: an order of a dead controller

`LOST_COMMITS_ARE_NOTICED` broke in `UNPROVEN_STARTS`. A controller sent its flips in the instant in which it was killed and the ledger went back. They landed afterwards, and the judge took them for writes from the old ledger, though they came from the newer one.
The trial now lets 20 ms pass between the kill and the rollback. The judge is unchanged.

## Seed 1836: BFD on a link that is not proven

`FOREIGN_WRITE_MENDED` missed a link's entry for BFD, which a stranger had removed. The agent had meanwhile closed that link as unproven, and by design such a link has no such entry. The judge now excuses just those entries, while the agent's closing entry is there.

## Seeds 1696 and 2428: commits behind confirm windows

`RIGHT_VERDICT` demands that a run without faults refuses no commit for lateness if it had 10 s. Since 3-T60 was mended, a commit that names no version confirms nothing, and waits for each window and its rollback. The manual allows its refusal, and the judge did not.

**The judge is now looser.** It accepts such a refusal if the version that it names was really made with a window. Two stricter forms were tried first, and both still failed these seeds:

- The windows that opened during the wait come to half of the commit's time. They came to far less.
- A window is open when the answer is given. Other refusals in the same seeds were answered when none was.

**It did hide a needless delay.** In seed 2428 a window of 2 ms was rolled back after 4 s. We guessed that the rollback had waited for room. But a commit that is held back for another's room extends its tenant's window by 4 s, so that it can still confirm it,
and it did so even if it could confirm nothing. Now only a commit that would confirm the window extends it (`StarvedRoomTest`).

**Since then** the judge has been [made strict again](../runs/second-look-at-0.8.0.md#second-readings), and the other two changes have been read.
