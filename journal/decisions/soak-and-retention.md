# Trimming within an hour
<!-- topic: The ledger -->

**The problem.** History and request ids are kept for 25 hours, so an hour's soak would never trim anything, and its disks could only grow.

| option | |
|---|---|
| Run with the defaults, and report bytes per commit | Trimming stays tested on a made-up clock only |
| An option that each replica applies for itself | Whether an id is known decides what a record does, so replicas with different values would diverge. Not built |
| A replicated setting | Safe, but it needs a call in the API and a command. Not built |
| **The author puts its values in the record** | Chosen. Trimming already goes by the record's clock. An older release would ignore the field, so it counts from format level 3 |

Shortening the time alone would not have been enough. Most of the bytes are `wide` commits, and a wide tenant makes about 108 versions in the
hour, of which the last 100 stay. So the number of versions is an option too.

The lab looks up every request id at the end, and a missing one is a lost commit. It now lets one go only if it is older than the
retention that the controllers were given, and counts it. Versions and final tables are checked as before. In a run of 220 s on 10
switches, keeping 60 s, 3,218 of 4,400 ids were gone at the end and no promise was broken.

**The lab's own growth**, found by reading. An hour at full size has 2,160 `wide` commits of 10,000 rules. The driver held their
requests, 802 MB, and now compresses them to 98. The checker held a copy of each rule for each mention of it, and now shares equal ones; that gain was not measured.

**The ramp.** We expected the 503 to keep an overloaded cluster from refusing anything. On six starved cores, 9 of 11,151 commits were let in and then
missed their 10 s. With a deadline of 100 s, none of 11,325 was refused. But that hid the finding rather than mending it, so the ramp has the usual
deadline again, and fails when this happens. Marking them `either` would have left them out of the latencies.
