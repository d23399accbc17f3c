# `adopt move` cut what went through a tenant's own router (3-T69)

**Found by** a model checking the promises, at `a963ec6e`.

**How it showed.** Two hosts talked only through the tenant's router. `move` found nothing, and then none of 10 datagrams arrived.

**The cause.** Rules send by the IP address, and the comparison left out frames with one host's Ethernet address and another's IP address.

**The fix.** For packets that the old flows don't carry directly, it follows both legs through each endpoint whose prefix has those hosts in it. If they arrive so, that is a finding.

**What we didn't do.** Taking every host for a router would give findings in each fabric that doesn't check sources.

**The test.** `AdoptionTest.whatGetsThereOnlyThroughTheTenantsOwnRouterIsFound`.

**The cost.** One more walk for each pair of hosts and each router.

## Any host may route

Where the flows don't check sources, they are the same whether a host forwards or not. So that is now reported as `unknown` (`HiddenWays`), but only where it would change a verdict: the flows drop a packet on its direct way, and pass both legs of a detour.
A flat network with no filter, one that filters by IP addresses, and one that checks sources get no finding. The two legs may use different hosts, since a router can have two ports.
A walk for each source, router and target would be 8 million for 200 hosts, so the second legs are joined for each target, and the first leg leaves the Ethernet address open. That is at most three more walks for each pair. In one run on a busy machine, importing 40 hosts with about 400 allowed ports took 15.0 s of CPU instead of 13.1 s where the flows name sources, and 0.63 s instead of 0.56 s where they name ports. Neither had a finding. With 120 hosts, the first was not done in 150 s, before or after.

The same search finds a firewall that the rules would bypass: both ways work, and the third host's prefix contains the receiver. Hosts of one subnet are left out, since they ask for each other's addresses.
A tenant gets one example of each, since a finding for each flow would bury the others.

The tests are `AdoptionTest.soIsWhatGetsThereThroughARouterWithOnlyItsOwnAddress` and the two after it.

## What 0.7.0 left

A host with only its own address was not taken for a firewall between hosts that may talk directly, nor for a gateway to addresses that the file doesn't name. Every flat network of three hosts would get both findings, and operators would learn to accept `unknown` unread.

## The file says who routes

No dump shows whether a host forwards, but the operator knows each host's subnet and gateway, and the network file already has a place for them.

**The fix.** A host may send through the `gateway` of its subnet, or through any host if the file gives it no subnet. Both findings are now made for such a host (`HostAddress.maySendThrough`).
A flat network clears them by naming its subnet, so nobody has to accept `unknown` unread.

**The tests** are `AdoptionTest.anyHostMayBeAGatewayUntilTheFileNamesTheSubnet` and the two after it. The test of flat networks now names the subnet, since it expected no finding without one.

**What is taken on trust.** A host with a static route through a neighbour that is not its gateway is not found, unless that neighbour's endpoint has the prefix or the direct way is dropped.
