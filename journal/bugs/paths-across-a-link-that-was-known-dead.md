# Explicit paths were laid across links that were known to be dead

**Found by** reading, while [the table of unusable links](../decisions/one-table-of-links.md) was built. It was not shown on real processes.

**How it showed.** An edit that waited behind its tenant's earlier commits got a path across a link that had failed meanwhile. A rollback that kept a machine from a later edit gave it a path across any dead link. Both were answered as in force.

**The cause.** The dead links were copied into a call when it arrived, and only into a call with a file or an edit.

**The fix.** Every draft that can choose paths takes the present table. An automatic rollback still takes none, since room is reserved only for the paths that were foreseen.

**The tests.** `UnusableLinksTest`.

**The cost.** None is known.
