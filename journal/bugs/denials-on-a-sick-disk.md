# A sick disk or a flood lost the audit entries of denials without a trace (K28)

**Found by** the review of `9aeba45`. This is what [the earlier fixes](calls-entered-first.md) left, and the fault model left out.

**How it showed.** While a controller's disk hung or failed, the calls that it denied were in no trail. After a flood, only a metric said that entries were missing.

**The cause.** Denials were never copied, lest strangers reach every disk. But strangers can call every controller anyway.

**The fix.** A denial that the disk has refused, or not taken in 0.2 s, goes to the other controllers. At most 16 are on their way to each, in room that no other entry needs. After a loss, the next write adds an entry with the number that is missing.

**The test.** `AuditTrailTest.aDenialThatTheDiskRefusesIsKeptByAnotherAndWrittenHereLater`.

**What is left, and why no fix is possible.** A call has been made once it is sent, whatever its answer. Strangers can send more than any disks can take, and to hold their calls back would only keep operators out too.

**The cost.** None on a sound disk.

## A commit that died with its controller

**The cause.** Its `BEGUN` line was [written within half a second](../decisions/audit-in-the-records.md), and nothing waited for it.

**The fix.** The commit waits for that line, as other calls do, and a slow disk passes it to another controller. The test is `AuditTrailTest.aCommitIsWrittenDownBeforeItIsBegun`.

**The cost.** One more sync for each commit, shared among those that arrive together.

## A lost disk, and a disk that is mended

**The causes.** That line was on one disk only, however long the commit waited in a queue. And an entry that the disk refused was counted and dropped.

| option | result |
|---|---|
| Every commit waits for its line on two disks | Not built. It adds a call to another controller, and a sync there, to every commit, though nearly all are in the ledger a few milliseconds later |
| Every commit's line is sent to the others, with no wait | Not built. It has the same cost in work |
| **The line is sent once its commit has been unanswered for 0.1 s** | Chosen (`UnansweredCommits`). At most 160 go each second, so that overload doesn't feed itself |

Up to 10,000 refused entries of each file now wait in memory, and are written when the disk takes them. Only those beyond are counted as missing.

**The tests.** `AuditTrailTest.aCommitThatWaitsInAQueueIsOnAnotherControllersDiskToo`, `aDenialThatTheOnlyDiskRefusesIsInTheTrailLater` and `AuditQueueTest`.

**What is left.** The manual promises that commits go on while no controller can write its audit files. So after a second the commit begins anyway, and a crash then loses the line: `aCommitThatIsBegunIsOnADiskThoughAllHang` is expected to fail.
A disk that is lost within 0.2 s of the call takes the line too.

## The ledger takes the line

**The fix.** Commits go on without audit files only because the ledger's disks still work. So from level 11 a line that no file has taken is proposed as a record, ahead of the commit, and joins the ring that every controller copies. The commit doesn't wait for it, and on sound disks nothing is added.

**The test.** `aCommitThatIsBegunIsOnADiskThoughAllHang` is no longer expected to fail. It looked in the very file that hangs, which no fix could satisfy. It now finds the entry in the ledger while the files hang, and afterwards in a file and once in `hitless audit`.

**Why the rest has no fix.** What remains is a call that was never answered and changed nothing, whose controller lost its disk before a second one had the line. Between reading a call and the first copy leaving the machine there is always a moment,
and a machine that is destroyed in it leaves nothing from which anybody could learn of the call. To its client and to every tenant it is a request that the network dropped. Waiting for two disks would shorten that moment from 0.2 s to a round trip and a sync, and
would not remove it. It would add both to every commit, so it was not built. The fault model states the limit.
