# A restore elected nobody if every controller still had `--join`

**Found by** a tester.

**How it showed.** Each machine had been replaced once, so all had the flag. `--restore-from` succeeded, and all three then waited for an election, with no hint of why.

**The cause.** A backup has no list of voters, and such a controller takes itself for a listener.

**The fix.** `--restore-from` refuses the flag, and says so. Ignoring it was turned down: a newcomer that was sent a restored cluster's first snapshot must not take itself for a voter.

**The test.** `ControllerCommandTest.aControllerThatWaitsToBeAddedIsNotFilledFromABackup`, which failed without it. It cost one more step in the runbook.

**A second reader** ran the case again: `--restore-from` failed with "every controller of a restored cluster is a founder. Take join out of its settings first".
By reading, a controller that is filled without the flag and then started with it was not caught, which [is fixed](voters-of-a-lone-backup.md).
