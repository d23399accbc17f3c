# More removals were refused on a full table (TF3)

**Found by** a tester, in release 0.10.0, as siblings of LI4. Each was refused as `TABLE_FULL`, and the machine kept its access.

| the request | the cause | now |
|---|---|---|
| Remove a machine of a tenant with a waypoint | With a waypoint, a switch's own machines share entries too. `SparedLookups` took each for a gateway, whose entry must not be outranked, though only a longer prefix could do that | Spared |
| Remove a second place | The first place's deliveries were replaced by ones that make no copy | Spared: they go on making copies, which are dropped (`Moves.keepingCopies`) |
| Take a machine out of a group | It shares an entry with neighbours that stay in the group, so it needs one of its own | Open |
| Remove a machine that a block covers | The block notes the address in an entry, so that it stays covered wherever it turns up | Open |

Keeping a few entries of each table free for removals would serve all four. But it would refuse commits that are within the stated capacity, and a few removals would use the reserve up.

**The tests** are `soAreThoseOfATenantWithAWaypoint` and `soIsASecondPlace` in `SparingTest`. `TakingAwayTest` shows the open two as known bugs.
