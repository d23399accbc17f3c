# A forced start erased the last copy of commits (3-D5)

**Found by** a model testing suspected losses.

**How it showed.** Three commits reached c1, c3 and the listener c4. c3 died, c1 lost its disk, and the start was forced. It went on from c2's older log, and cut c4's.

**The cause.** The gate heeded a listener's log only if all voters were empty. The check that stops a member with lost commits knows only the commit index, which after a crash is the snapshot's.

**The fix.** If most voters can't vouch for their disks, a start waits while a listener's log is better and a voter is missing or empty, or the listener is over eight entries ahead.
`force-start` says so. A member that was absent copies its ledger aside (`ReplacedHistory`) before entries or a snapshot of a later era overwrite it, or a cold start cuts over eight entries.

**What we didn't do.** Waiting for every better log would stop a plain start after a loss of power, since a leader sends entries before it has synced them.

**The test.** `StartGateTest.aListenersBetterLogIsWaitedForIfCommitsMayBeLost` and `LostHistoryTest.aVoterThatMissedAForcedStartKeepsACopyOfWhatOnlyItHad`.

**The cost.** Such a start can wait for an operator though the listener's extra entries were never committed. A copy takes the size of the log, and keeps a snapshot's files, until it is deleted.
