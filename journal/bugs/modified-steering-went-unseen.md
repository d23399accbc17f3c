# A modified steering flow went unseen (3-F7)

**Found by** a model testing adoption, at `9af0c8e3`.

**How it showed.** After the old controller's `mod-flows in_port=2`, a moved tenant passed its denies and the guards for good, while `adopt status` exited with 0.

**The cause.** Such a modification keeps a flow's cookie, and `hitless-steer` compared only cookies.

**The fix.** It compares the actions too, and `keep` hears of modifications.

**The test.** `AdoptionIT.aModifiedSteeringFlowIsShownAndMended`.

**The cost.** None.

**What is left.** Until `keep` has reacted, packets meet the old flows, as after a deletion. OpenFlow lets no flow be kept from its controller.
