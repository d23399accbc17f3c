# The judge took a dump for proof that an evicted switch's links were open

**Found by** the check under load, seed 5806.

**How it showed.** 24 probes to `leaf-3` were dropped in 60 ms.

**The cause.** The leaf had rebooted, and was evicted while it was blank and in the way of commits, which closed its links. It was refilled 0.5 s after the ledger came back. The links opened
0.6 s after a dump had shown it whole: that takes a survey of the leaf, a record, and a survey of each neighbour. No packet had passed since the reboot, and the 5 s that a rebooted switch is promised had not run out.
The judge ends a reboot's excuse at the first whole dump, and a dump shows no neighbour's links.

**Why the system stays as it is.** The links must not open before the ledger has the switch's digests, or packets would meet its wrong rules. So they always open some time after the tables are right.

**The fix** is in the judge. For a rebooted switch that was evicted, and shown as `distrusted`, before it was whole, the excuse lasts until a probe of the same stream has passed, and at most for the reboot's 5 s.

**The test.** That run's record passes now. It still fails with any one of these changes: no eviction; no read that shows `distrusted`; one probe lost after the stream had passed again; a loss that outlasts the 5 s.
These were tried by hand, since the record is too large to keep.

**A second reader** read the change, and did not judge that record again. The excuse is wider in this one case, but never outlasts the 5 s that the brief gives a rebooted switch, and it ends for a stream with its first probe that passes. No test in the repository guards those bounds.
