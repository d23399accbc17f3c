# The log's appends travel on lasting streams
<!-- topic: The ledger -->

**The problem.** A commit waits for three appends, and each is five calls between members: the proposal, and the entry and its commit index to two followers. In a profile of `LogBenchmark`'s members, gRPC and Netty took half of the CPU.
Every call had its own headers, trailers and timer.

**The change.** Appends, snapshots and proposals each use one stream to a member, and are answered in order. Any failure or missed deadline ends the stream, so a late reply is never taken for the next. Both ends check the other's certificate for every message, as they did for every call.
The heartbeats that go beside a slow append stay single calls, so that they don't wait behind it. A member of 0.2 has no such streams, and is called as before.

**It gains less than we expected.**

| | single calls | streams |
|---|---|---|
| CPU of all three for a record, at 100 a second; wake-ups | 10.4 ms; 87 | 8.5 ms; 76 |
| The same at 1,500 a second | 0.63 ms; 5.2 | 0.64 ms; 5.5 |
| p50 at a follower, at 20 a second | 5.9, 9.2 and 9.4 ms | 6.1 ms |
| The same at 500 a second | 7.4, 12.3 and 9.5 ms | 7.2 ms |

The first two rows are one run each on 8 busy cores, and include the heartbeats. The others are from a machine of 32 cores whose host was busy, and the one run with streams is as good as the best without. So only the CPU at a low rate has fallen, and no gain in latency is shown.

**Not built.**

| idea | why not |
|---|---|
| The commit index in the answer to a proposal | By the code, the leader answers only after it has applied the entry, and its appender has sent the index by then |
| No listing of the log's folder | It is 3% of the log's CPU, and it is what makes a new segment survive a loss of power |
| Collection's records wait for company | Under load they have company anyway. At a low rate the wait would hold up the tenant's next commit |

An append still passes through about 18 threads in a row. That is what to shorten next.
