# A backlog of orders ended a stream that was making progress

**Found by** a tester, by reading [the fix of S4](slow-control-path.md).

**How it showed.** In a test, an echo was sent behind a write of 2,000,000 rules. The stream ended, and took the write with it. So a switch of that size could be refilled only if nothing else was asked of it meanwhile.

**Cause.** A stream could queue 32 MiB whatever its switch holds. And since gRPC doesn't say how much has left, all that was sent since the stream was last idle counted. So a slow path that stayed busy lost its stream
after 32 MiB, however short its queue was.

**Fix.** The bound grows with the switch's capacity, at a relay too. `Outflow` gives gRPC 1 MiB at a time and keeps the rest, so it knows what waits.

**Tests.** `RelayTest.anOrderWaitsBehindAWriteThatFillsALargeSwitch` and `OutflowTest.readerThatIsAlwaysBehind...`. No real agent was sent that much.

**Cost.** An agent that doesn't read can make a controller keep 96 bytes more for each rule of its capacity, which is 2 MB for 20,000, and 256 MiB in all at most.

**A second reader** sent 80,000 rules to a real agent that was paused for 0.4 s in every 0.6 s, and all reached Open vSwitch. That is far below the bound, which was only read.
