# A fabric edit took a tenant's last working path (3-T8)

**Found by** a model testing the operator's tools.

**How it showed.** A new spine was entered before it was cabled. `fabric remove` of the old one then succeeded, and every packet between the leaves was lost. So did one `fabric apply` that swapped the two.

**The cause.** Any link of the fabric's description counted as a path, also one that the same edit added.

**The fix.** The controller that proposes an edit judges it again without the links that are new, closed or down, and once more with those that may only stall. The ledger is as it was, so no level is needed.

**A commit that began to use the path just then** was at first not seen (11-N12). From level 14 the record names the links that don't work, and the ledger judges it again by those. `aCommitThatBeginsWhileTheEditIsOnItsWayKeepsItsLastWorkingPath` shows it.
A link that fails while the record is on its way can't be foreseen, and does the same harm as one that fails just afterwards.

**The tests.** `LastWorkingPathTest`, whose refusals failed without the fix.

**The cost.** Replacing a last path takes two edits. An edit that removes a link searches the fabric up to four times more.
