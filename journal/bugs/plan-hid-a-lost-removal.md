# The plan of a restore showed no loss, though a switch's removal was lost

**Found by** a tester.

**How it showed.** A switch was removed and its certificate revoked. After a forced start from an older disk, `hitless restore` listed no switch, which the runbook took to mean
that nothing had been lost. Confirming opened the removed switch's link again.

**The cause.** The plan compared only tenants' slices.

**The fix.** It also says which switches have seen records that the ledger lacks, and that confirming opens every link of the ledger's fabric.

**The test.** `LostRevocationTest.thePlanOfARestoreNamesTheSwitchesThatSawLostRecords`, which failed without it.

**What is left.** It doesn't list the links that would open. A restore takes the fabric back by design, and the lost record can't be read, so the operator has to repeat it. No cost.

**A second reader** ran the case again. The plan warned "Records were lost that had reached leaf-1 and 2 more", and with nothing lost it gave no such warning. The removed switch now stayed
unreachable, so a plain `restore --confirm` was refused and the link was not looked at afterwards.
