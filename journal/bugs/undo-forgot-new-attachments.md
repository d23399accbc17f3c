# `adopt complete --undo` cut off new attachments (3-Q2)

**Found by** a model following up the known issues, at `9af0c8e3`.

**How it showed.** A tenant and a host that had been added since `complete` lost every packet, and the command exited with 0.

**The cause.** A complete switch steers whole ports, and records no new attachment. The undo also sent everybody's IPv6 to the old flows.

**The fix.** The undo first steers every attachment, with its IPv6 (`CompletedPlaces`). A switch where that fails stays complete.

**The test.** `AdoptionIT.noStepThatGoesWrongOrIsUndoneCutsATenantOff`.

**The cost.** The command reads every tenant, and an attachment takes a fourth steering flow.

## The old flows could still join two tenants (3-T77)

**Found by** a model trying the suspicion that such hosts leak.

**How it showed.** Ports can pass to other tenants after `complete`, while the old flows still join them. The undo steers IP and ARP requests, but gave ARP replies and other protocols to those flows, and exited with 0.

**The fix.** The undo follows those frames from every attachment (`LeakCheck`). A switch from which they would reach another tenant stays complete, unless the operator gives `--accept different`.
To steer them too would cut a tenant off that has gone back at only some switches, since its replies must take the way of the requests.

A model testing it found that the undo also gives the old flows the places that a tenant has left, whose machines may be another tenant's by now. Those may reach no attachment at all.
Nor may a place that only the old flows name, all of whose frames they get, unless that attachment's tenant alone has the port. A port that the bridge no longer has is passed over.

**The test** is the same, and `AdoptionIT.noUndoJoinsAPlaceThatATenantHasLeftToAnother`.

**Floods.** The first mend stopped where a flow makes copies. It now follows each, also those of `FLOOD` and of groups (`AdoptionTest.oldFlowsThatTakeArpRepliesToAnotherTenantAreFoundEvenIfTheyFlood`).

**The cost.** The undo reads the old flows. A flood is taken to use every link, whatever spanning tree the bridges run. In a large fabric that can be too much work, and the switch then stays complete.

**What no dump shows.** At first `NORMAL`, the old controller and other actions that can't be followed counted as harmless, so as not to refuse the undo in most fabrics. That took unknown for no. They now hold the switch until `--accept unknown`, unless no other tenant has an attachment (`AdoptionTest.whatTheDumpDoesNotShowMayLeak`).
To keep such findings rare, a flow that matches a field which we don't read is followed as if it might match, and so are both of two flows with one priority. A flood round a loop of links first came out as unknown, since it ran into the limit of hops. Copies now end where they have been before.

**Every port and VLAN.** The check began only at places that a flow names, and so missed `dl_vlan=11 actions=…` and a trunk that passes any tag. It now begins at every port of the bridge, with the VLAN left open, which takes two walks for a port (`AdoptionTest.framesAreFollowedFromPortsAndVlansThatNoFlowNames`).

## `back` freed another tenant's place

With an operator's token, `back` learns by a dry run whether a place that its tenant has left is another's. It took every refusal but a conflict for "vacant", though a drain or a quota is reported before the conflict. Now only a dry run that succeeds frees the place.
The test is the end of `AdoptionIT.goingBackFreesAFormerEdgeUnlessAnotherTenantHasItsPlace`.
