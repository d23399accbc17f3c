# During an adoption, a port served whatever interface had its number

**Found by** reading the manual's limits for wrong answers.

**How it showed.** A moved tenant's machine was deleted, and another got its number on the old bridge. The newcomer then sent and received as the tenant, for good.

**The cause.** The agent binds a port to an interface. But on the bridge `hitless` that is a patch port, which outlived the real interface.

**The fix.** `hitless-steer` gives each edge port's patch an `iface-id` that stands for the real interface, and removes the patch when that interface goes or another takes its number. The agent's own rules do the rest.
`keep` now hears of a change of ports at once, where it used to look every 5 s. To change only the patch's id would have bound an attachment that was made in between to an interface that doesn't exist.

**The test** is `AdoptionIT.aPortServesNoOtherInterfaceThatGetsItsNumberOnTheOldBridge`.

**The cost.** A network card that is deleted from the old bridge and added again must be bound by hand, unless it has an `iface-id`. So must any returning interface of a port that was bound before this release.

**What is left.** An interface that asks for a number just as it is left is served until `keep` has reacted, as in 3-T21. Steering doesn't follow an interface to a new number.

## Deleted steering flows

Packets meet the old flows from the moment that the old controller deletes a steering flow until `keep` has put it back. We see no fix while that controller owns the bridge. All of these are reasoned, and none was built.

| option | why not |
|---|---|
| A flow that can't be deleted | OpenFlow has none. Open vSwitch's hidden flows and read-only table are its own, and can't be configured |
| Steer in a later table, or with a group | The controller's deletion covers those too, and its own table 0 comes first |
| Move the real ports to our bridge | That interrupts each port, and the old controller sees its ports go. Going back would no longer work at once |
| A proxy that rewrites the controller's deletions | It would be a single point of failure for the old network, and can't see a local `ovs-ofctl` |

So the fault model now lists it. Once the tenants are complete, stopping the old controller ends it.
