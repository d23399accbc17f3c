# A new tenant was put behind a switch that was safe to unplug (3-T99)

**Found by** a model reading [the fix of 3-T82](drained-plane-never-safe.md), and then shown on real processes.

**How it showed.** A spine was an unused leaf's only way, and no tenant used the underlay. `fabric drain --wait` called it safe to unplug. A file with an endpoint on that leaf was then accepted, and its packets crossed the spine.
Where the underlay is in use, the drain rightly names that leaf, but took the file all the same.

**The cause.** The compiler let the underlay cross whatever drains, for a new tenant as for one that is there.

**The fix.** A new tenant's file is refused if it needs such a path, as with explicit paths, unless its other way is only down.

**What failed.** At first every tenant was refused whose own switches didn't need the drained way already. One that lay wholly behind it could then not move its hosts off one by one, which looks just like growing into the drained part.

**What we didn't do.** Calling no such spine safe would keep the last spine of an empty fabric for ever.

**The tests** are `FileCommitTest.noNewTenantHasTheUnderlayCrossWhatDrains` and the two after it.

**What is left.** So a tenant that exists may grow there. And a `towards` rule that comes from no file is taken whatever drains. A refusal of those was not tried: it takes a search of the fabric in each commit's validation, and the simulation's trials of the underlay commit across drains on purpose.
`DrainViewTest.whatDrainsTakesNoNewTenantByATowardsRule` is expected to fail.
