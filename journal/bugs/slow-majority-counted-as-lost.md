# A majority with a slow disk counted as out of reach

**Found by** a model testing the ledger, on real processes.

**How it showed.** One controller of three was dead, and the other follower's syncs took 2.5 s. Records were committed, but the API gave only 503s for 70 s.

**The cause.** A controller was in touch for 2.5 s after a read of the ledger was sent. Reads go through the log, so each took longer than that.

**The fix.** It also allows for six syncs of the slowest disk that its majority needs, as the heartbeats report it. A controller that hears no majority allows nothing, so a cut is noticed as soon as before.

**The test.** `SlowMajorityTest`. On real processes, a commit with a `timeoutMs` of 50 s then took 30 s, with no 503.

**What is left.** Other reads still give up after 5 s, with a 503.

## A failover with syncs of 600 ms

In the same run, on busy cores, a commit took 5.8 s with no fault, and the first one after the leader's crash 16.9 s. The election took 3 s and needed no second attempt. The new leader's first entry and the ownership map took 5.5 s, and the commit the rest.
Nothing was changed for that.
