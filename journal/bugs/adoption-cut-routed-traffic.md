# `adopt move` cut what went through a tenant's own router (3-T69)

**Found by** a model checking the promises, at `a963ec6e`.

**How it showed.** Two hosts talked only through the tenant's router. `move` found nothing, and then none of 10 datagrams arrived.

**The cause.** Rules send by the IP address, and the comparison left out frames with one host's Ethernet address and another's IP address.

**The fix.** For packets that the old flows don't carry directly, it follows both legs through each endpoint whose prefix has those hosts in it. If they arrive so, that is a finding.

**What we didn't do.** Taking every host for a router would give findings in each fabric that doesn't check sources.

**The test.** `AdoptionTest.whatGetsThereOnlyThroughTheTenantsOwnRouterIsFound`.

**The cost.** One more walk for each pair of hosts and each router.

## What is left

A router whose endpoint has only its own address is not tried. **The flows can't show it.** Where they don't check sources, they are the same whether a host forwards or not,
and `move` is right for the one and wrong for the other. Nor do they show which Ethernet address a host chooses, so hosts that may talk directly are taken to do so.
`AdoptionTest.soIsWhatGetsThereThroughARouterWithOnlyItsOwnAddress` is expected to fail.
