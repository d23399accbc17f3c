# A controller never caught up over a slow link (3-L6)

**Found by** a model testing the ledger.

**How it showed.** Over 8 Mbit/s, a controller that lacked 4 MB was sent 71 MB in 75 s, and still waited.

**The cause.** A batch of up to 3 MiB had 2 s. Then its stream was cancelled, and the same batch sent again.

**The fix.** Each missed deadline halves the batch and doubles the deadline, up to four times (`LinkPace`). A minute without one undoes a step. A large parcel's deadline on its way to the leader doubles too.

**What we didn't do.** A deadline that always grows with the bytes would leave a large batch on a cut connection for most of a minute.

**What we got wrong.** Heartbeats at first still shared the connection, so a leader whose majority was behind such links lost its office during a large commit. Entries, parcels and snapshots now have a connection of their own (`MemberLink`).

**The tests.** `SitesTest.aMemberCatchesUpOverALinkThatTakesSecondsForOneBatch` and `noCallWaitsBehindTheEntriesThatASlowLinkIsCarrying`.

On real processes at 3 Mbit/s, 0.4.0 answered no commit of 1 MB in a minute. Two now take 46 s together, with no election.

**The cost.** For a minute after a pause or a cut, a follower gets smaller batches, and a second cut during a large batch is noticed later. Each member has two connections to each other one. A model testing this saw that a firewall which forgets the idle one stalls a failover, so voters now use it once a second.
