# `adopt back` left steering on an edge that the tenant had left (3-T86)

**Found by** a model reading the adoption.

**How it showed.** A moved tenant's file dropped its only host on leaf-2. `back` said `old`, but leaf-2 still sent that port to hitless, which dropped what the old flows allowed.

**The cause.** `back` asked only the edges of the present policy.

**The fix.** Once those are steered, it asks every switch, and frees the places that the tenant has left. They don't become `returning`, since hitless carries nothing there.
A place that another tenant has attached since is left alone, also on a present edge, where `back` used to take it from that tenant. `move` and `finish` no longer touch places that were left.
A model testing that found that an operator's token doesn't see the other tenant. So a dry run of attaching the place must not end in a conflict either.

**What we didn't do.** The history could name former edges, but it is trimmed.

**The test.** `AdoptionIT.goingBackFreesAFormerEdgeUnlessAnotherTenantHasItsPlace`.

**The cost.** The command ends later, as it reads every switch. One that can't be read gives a warning.
