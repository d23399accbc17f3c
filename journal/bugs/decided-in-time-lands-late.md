# A commit that was decided in time can take effect late (C7)

**Found by** the review of `9aeba45`.

**How it shows.** The commit record is proposed just as the ledger loses its majority. The client gets a 503, and the commit takes effect when the majority returns.

**Why no fix is possible.** Some record must be the one that commits, and it is committed when it is on a majority of the disks. Take two runs. In one it gets
there just before the deadline, and the owner answers 200 and dies. In the other it is held up on its way, and gets there a minute later. The survivors hold the
same log in both. They must keep the commit in the first run, by promise 2, so they keep it in the second.

A later record that says "that was in time" only moves the question to that record. A follower that refused the record by its own clock would
diverge from one that had taken it, which Raft can't allow.

**What holds.** No commit is [begun or decided](time-out-starts-late.md) after its deadline. A lookup or a cancellation says what became of it.

**The test.** `KnownDeadlineBugsTest.aCommitRecordThatIsHeldUpPastTheTimeoutHasNoEffect` is expected to fail.

**A second reader** agrees for a record that has reached a log. One that has not yet left its author is still sent after the deadline, by `Replica` and by the log's
`Proposer`. Withdrawing it there would make the case rarer.

**Shown on real processes (3-J6)** by a model that paused both followers under commits with 1 s. One took effect over 10 s after its 503. We still didn't try withdrawing: the leader appends its own
record at once, so by the code that is the case for which no fix is possible.

## Withdrawing a record that has not left

**The cause of most late commits** was not the case above. A controller has one parcel on its way at a time, and sends one twice a second even when idle. Once that is stuck, every later record waits behind it,
and was sent whenever the majority came back. So were administrators' changes, after their 503.

**The fix.** A commit record and an administrator's change carry their deadline to the log. `Proposer` asks before each sending, and `LedgerReplica` before each repeat, and from the deadline on an empty record goes in its place.
A tenant's keeps its fence, so whichever of the two lands second is stale. The owner then aborts the wave as usual. Automatic rollbacks have no deadline. It needs no format level.

**Tests.** `WithdrawnRecordTest` and `ParcelTest`.

**Cost.** A reading of the clock for each record. A commit that is decided in its last milliseconds may now time out.

**What it fails to mend.** The run that found 3-J6 still shows it. Under a load of commits, the one parcel that is in the leader's log when the followers stop often holds a commit record.
A follower may have stored it, and may even have applied it and answered a read, so the leader can't take it back.

**Turned down**, by reasoning: a commit record that its living author could still undo. Nobody could read the version, and no edge stamp it, until a further record had made it final, and that record can be late in the same way.
