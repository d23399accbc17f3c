# A folder had no label for a second, and two time limits missed a suspend (K20)

**Found by** the review of `9aeba45`.

Both were found by reading.

**The label.** A thread that looked once a second wrote the [folder's label](../decisions/folder-labels.md), and only once the gate was open. A folder that was copied or moved
before that could pass for any cluster's. The label is now written and synced as the first record or a snapshot is applied, before the next entry is.
`OldDiskTest.aFolderIsLabelledBeforeAnythingThatFollowsTheFoundingIsAnswered` failed before. A follower that dies before it has applied anything has no label
until its log is next applied.

**The suspend.** A candidate counts votes for one election time-out, and a controller trusts its [tokens](../decisions/revoking-tokens.md) for a second. Both went by the stopwatch, which stands still
in a suspend. They now take the longer of stopwatch and wall clock (`Moment`). `VotingWindowTest` and `TokenCheckTest` fail with the stopwatch alone. No real
suspend was tried. A machine that stops both clocks can't know that it slept.

**Cost.** Two syncs on the deciding thread, once in a folder's life. A wall clock that jumps forward costs one read of the ledger, or one round of an election.

**A second reader** read the token's check and the label's new place, and found nothing. No suspend was tried.
