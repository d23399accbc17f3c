# A new tenant was put behind a switch that was safe to unplug (3-T99)

**Found by** a model reading [the fix of 3-T82](drained-plane-never-safe.md), and then shown on real processes.

**How it showed.** A spine was an unused leaf's only way, and no tenant used the underlay. `fabric drain --wait` called it safe to unplug. A file with an endpoint on that leaf was then accepted, and its packets crossed the spine.
Where the underlay is in use, the drain rightly names that leaf, but took the file all the same.

**The cause.** The compiler let the underlay cross whatever drains, for a new tenant as for one that is there.

**The fix.** A new tenant's file is refused if it needs such a path, as with explicit paths, unless its other way is only down.

**What failed.** At first every tenant was refused whose own switches didn't need the drained way already. One that lay wholly behind it could then not move its hosts off one by one, which looks just like growing into the drained part.

**What we didn't do.** Calling no such spine safe would keep the last spine of an empty fabric for ever.

**The tests** are `FileCommitTest.noNewTenantHasTheUnderlayCrossWhatDrains` and the two after it.

**What was left.** So a tenant that exists may grow there. And a `towards` rule that comes from no file is taken whatever drains. A refusal of those was not tried: it takes a search of the fabric in each commit's validation, and the simulation's trials of the underlay commit across drains on purpose.

## Every `towards` rule is checked

**The fix.** `Validation` refuses a `towards` rule between two switches that only draining ways join, unless the tenant was already in the pieces of the fabric at both ends. Files and plain changes pass the same check.
The feared search in each commit is not needed: `UndrainedPieces` is worked out once for each fabric, and a rule's target then costs two look-ups. It decides only whether a record is proposed, so it needs no format level.

**Moving off, or growing in.** The two differ only in which side the new end is on. An end in the largest piece is always allowed, and an end in any other piece needs the tenant to be there already. If two pieces tie for the largest, neither counts.

**Turned down,** by reasoning. Refusing every new crossing would break the manual's promise that hosts can move off one by one. Never calling a last way safe would make `drain --wait` hang on the last spine of an empty fabric.

**Where it meets other features.** An automatic rollback is examined against the fabric with nothing draining, so it is not affected. A rollback by hand is refused if it returns to such a place, as it is on explicit paths. A way that is only down counts as a way.

**The tests** are `DrainingWaysTest`, `FileCommitTest.norDoesANewEndpointOfOneThatExists` and `DrainViewTest.whatDrainsTakesNoNewTenantByATowardsRule`.

**What was left.** A tenant that was already behind the way could begin to cross it, though the way was called safe while the underlay had no routes over it.

## A way is not safe while anyone may cross it

**A second hole,** found by reasoning about the fix. A new tenant could first attach a host behind the way, with no rule that crosses it, and cross with its next commit.

**The fix** has two halves, both in `DrainingWays`. The drain names each switch behind the way whose tenants may begin to cross it: to the largest piece, or to another piece that they are in. And no tenant may newly get into that position, with or without a rule that crosses.
So the tenants that may cross only get fewer until the fabric is edited again. The last spine of an empty fabric is still safe, and so is one whose leaves each have tenants of their own, if no piece is the largest.

**Turned down.** Refusing the first crossing, which is what the old test asked for, would stop hosts from moving off one by one.

**The tests.** `DrainApiTest.soIsOneThatATenantMayBeginToCross`, `DrainViewTest.norOneThatCouldCrossItWithItsNextCommit`, and two in `DrainingWaysTest`.

**The cost.** A tenant that would only ever talk within its leaf keeps that leaf's last way from being called safe. The search follows the shortest paths, with and without the links that are down now, so a longer draining way that a later failure calls for is not named.
