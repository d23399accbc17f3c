# A spine that returned from a planned reboot raised an alarm (TS3)
<!-- topic: Bugs -->

**Found by** a tester, in three runs of three, before 0.11.0 was released.

**How it showed.** Every commit succeeded, and yet an alarm told the operator to evict the spine just as it came back.

**Cause.** A commit's write, which held only a difference, was on its way to the blank spine when the refill asked for the whole slice. `SliceProgress` then took the write's mismatch for the refusal of a whole slice.
The new refill begins only once the switch's links open, which is also when commits begin to write to it, so the two now met.

We first guessed that the time of the isolation counted as silence. Not counting it changed nothing, and was taken out again.

**Fix.** A mismatch is judged by what was sent.

**Test.** `SliceProgressTest`.

**Cost.** None.
