# A commit of 60 rules stalled each owner in turn (C2)

**Found by** the review of `9aeba45`.

**How it showed.** A tenant with 24 edges and 456,000 rules added 60. Its owner stood still for seconds, lost its shards, and so did the next.

**The cause.** Rule 12's search read a neighbour's whole slice for each link and each of up to 64 kinds of arrival, on the deciding thread.

**The fix.** `Audience` counts the entries that it reads, and past 100,000 answers "any switch", which is always safe. It counts steps and not
time, for each pair of versions alone, so that all owners agree. A takeover reads at most 31 times that for a tenant.

**The test.** `AudienceTest.aSmallChangeBesideLargeSlicesIsGivenUpOn`.
In the case that first showed it, others waited 0.3 s at most, and no shard moved.

**The cost.** Such a commit is in force only once all its tenant's edges have flipped.

**A second reader** read the search, and found no step outside the count but the comparison of the changed slices, which applying the commit makes too.
