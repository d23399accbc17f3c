# `adopt prepare --undo` removed spines under tenants (3-Q1)

**Found by** a model following up the known issues, at `9af0c8e3`.

**How it showed.** With a tenant moved or returning, the leaves refused, the spines removed their bridges, and the tenant was cut off.

**The cause.** Each switch looked only at its own steering, and a spine has none.

**The fix.** `RemovalCheck` first reads every switch that is joined to those named, and refuses while one steers or can't be read. A switch that has been taken out of the fabric may go.
`prepare` gives each switch its neighbours' names, so the undo still needs no controller.

**The test.** `AdoptionIT.noBridgeIsRemovedUnderATenant`.

**The cost.** One more request for each switch. One that 0.3.0 has prepared needs a controller for it, or another `prepare`.
