# A restore cut off a switch that only its backup had isolated (OP1)

**Found by** a model that tested release 0.9.0 on real processes.

**How it showed.** A leaf was isolated when the backup was made, and had returned since. The restore closed its links: for 5 s if it had been dark, and for good if an operator had isolated it. The plan said nothing.

**The cause.** The record that accepts the ledger kept the backup's isolations, and the restore's first survey carried them out.

**The fix.** From level 14 that record ends the isolation or distrust of each switch that is heard, and to which a trusted neighbour has opened a link since. It is restored with the others. Links that are closed stay so until the restore ends, so no packet gets anywhere new. The plan names the switches that stay isolated.

**The tests.** `RestoredIsolationTest`.

**The cost.** One more field in that record. A planned isolation that had not yet closed its links must be asked for again.
