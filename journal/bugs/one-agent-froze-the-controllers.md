# One switch's key froze every controller, or filled its heap (A3, A6)

**Found by** the review of `9aeba45`.

**How it showed.** 11 MiB of claims on one stream stopped all commits for as long as anybody watched. One hello of 4 MiB left 550 MiB in every
controller's heap, across restarts. By the code, a list of 380,000 tenants that don't exist kept all other switches from being listed.

**Cause.** An agent was charged for its bytes, and not for what they cause. Each claim began a search, and scanned all earlier ones. Unknown
fields take 140 times their size once parsed, and a false mark carried them into the ledger. All switches shared one queue of repairs.

**Fix.**

- `ClaimRate` counts claims for each switch, over all its streams. A hello that follows a claim is free, so a stream that got its claim in also gets its hello in.
- `RawReports` weighs a message before it is parsed, drops unknown fields, and bounds each report. A relay passes the bytes on, so it strips nothing from a newer agent.
- The core hears no more answers than it has given orders, and one of each other report between two answers in a message.
- The reconciler takes 5,000 stray slices from a listing, counting those that are queued or unanswered, and lists the switch again when they are gone.

**Tests.** Three in `HostileInputTest`, and `RepairTest`'s refill beside a cluttered switch, fail without the fix. `ClaimRateTest` has the rate. The review's two scripts now lose no commit, and no heap grows.

**Cost.** A stream's bytes are copied once more. A switch with 100,000 stray slices is listed 20 times, and gets what it lacks only in the last round.
A quarantine that was recorded with padding keeps it until the switch leaves the fabric.

**A second reader** sent 3.7 GiB in nine shapes with one switch's key, mostly floods of fields that are known, such as 1.4 million empty stamps. No controller died, and the heap that was measured didn't grow. Other tenants lost 2 of 181 commits to a time-out of 3 s meanwhile.
