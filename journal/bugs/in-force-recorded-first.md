# `IN_FORCE` was taken back after a takeover (K13)

**Found by** the review of `9aeba45`. [The first fix](../decisions/in-force-after-a-takeover.md) had admitted it.

**How it showed.** A commit was answered `IN_FORCE`, and its owner and one edge's agent died. Sent again, it was `COMMITTED`.
Its lookup and the tenant's read got 503 for as long as the edge was silent, also after `evict`.

**The cause.** The owner answered from memory, and the ledger heard half a second later.

**The fix.** From format level 5 an answer says only what the ledger does, and `Claims` records a version as soon as it is in force.
That is a figure of its own, `announced`: by rule 12 a version can be in force at an edge that stamps an older one, and collection needs the stamp.
What was said before the level rose is still doubted, until the edges confirm it.

A sibling: a commit that was sent again, a waiting lookup and a cancellation were answered with no read. So an owner that had been replaced unawares could say less than its
successor had. They now wait for a read, unless the answer is `COLLECTED`. That holds at level 4 too.

**The tests.** `HandoverTest`, `FirstLevelHandoverTest` and `BystandersTest`. The simulation and the check under load now hold every answer to what was said before, and not only reads.
With the read taken out, seed 584 was the first to fail.

**The cost.** A third append before every `IN_FORCE`, which a tenant's next commit may have to wait for. The only measure so far is rough: 600 small commits, one at a time, on three cores of a machine with
a load average of about 90, took 62 ms at the median and 149 at p99, against 51 and 109 with `9aeba45`, which also lacks all other fixes since. The published benchmarks are from before this.
Without a majority, or during a hold, no new version is said to be in force. Without a majority a repeated commit that is not yet collected gets a 503.

**What remains.** At level 4 no record can hold the figure, so the old doubt stays until the level is raised.

**A second reader** read the change for takeovers and a rising level, and ran the drill `in-force` and 54 faults on 18 leaves ([runs](../runs/lab-runs.md#while-in_force-was-mended)).
No answer was taken back or false. The cores were starved, so the run with faults made only 223 versions.
