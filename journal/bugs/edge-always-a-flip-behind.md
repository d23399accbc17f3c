# A distant edge of busy tenants stayed distrusted, or evicted

**Found by** a tester.

**How it showed.** An evicted edge came back over a control path of 50 ms, while its tenants made 30 commits a second to another switch. Its links stayed closed, to all
tenants' packets, until those commits stopped. An edge whose links had not been closed stayed evicted in the same way.

**The cause.** Each commit changes the digest of every edge of its tenant. Trust needed all of a survey's digests to be the ledger's at the moment when it arrived.
The end of an eviction needed a moment with no pin, and a slow edge of a busy tenant always has one.

**The fix.** `RecentDigests` keeps for 5 s what the ledger has wanted of a switch that is catching up. A survey that shows only such digests proves that it holds nothing
from an earlier life, and takes writes. From then on it is an edge that lags, like any other.

**The test.** `BusyEdgeTest`: two of its three fail without the fix, and the third guards its limit. With the tester's script the switch is trusted within 0.3 s.

**The cost.** One digest is looked up for each tenant's record and each such switch. If several tenants of one shard each commit many times within a round trip, a survey can
show a mixture that the ledger never had, and the switch waits for a later one.

**A second reader** ran that script with all four busy tenants in one shard, and the switch was trusted after 0.3 s, twice. An evicted edge 100 ms away was no longer evicted 15 s after its return, three times of three, and no probe was lost.
Reading found no way for an aborted wave to be trusted, since the ledger still admits no leftover that is cut off.
