# A restore lifted a later guard in favour of one that had ended (3-O4)

**Found by** a model testing the operator's tools.

**How it showed.** The backup had a guard of 440 entries, which another of 440 had replaced since. The restore brought the first back, and dropped the second without a word.

**The cause.** `Guards.takeBack` added the switches' guards to the backup's, the oldest first, and left out what didn't fit. An ended guard on a switch that had been away did the same harm, and nothing looked at the tables' room.

**The fix.** `LostGuards` ranks each guard by the newest one that any switch shows beside it. The top rank holds all that were in force, and they fit together. The others are kept while they fit.
From level 7 the record names the backup's guards that go. The plan names each guard that is left out.

**What we didn't do.** Refusing the confirmation would leave no way on, since a held cluster takes no change of guards.

**The test.** `RestoredGuardsTest`, for the limit of 50, for a table's room, and for the switch that was away.

**The cost.** None. A ledger at level 6 can't lift a guard in that record, so there the plan only names the later guard that is lost. Raising the level before the confirmation keeps it.
