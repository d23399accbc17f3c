# A mirror into a VLAN passed every rule

**Found by** a tester, who looked for siblings of [the hidden flows](in-band-flows.md).

**How it showed.** A bridge had a mirror with `select_all=true output_vlan=999`. One tenant's packets came out at another's port, in VLAN 999.
A host's forged tag came out at the tenant's attachment on another switch, past a deny. There was no alarm, and a new agent accepted the bridge.

**The cause.** Open vSwitch copies a packet before the tables see it, and sends the copy to every port that carries that VLAN. By default all do, links included.

**The fix.** Such a mirror is a flaw of the bridge, like the wrong fail mode: the agent refuses it when it connects, logs it later, and gives the command that removes it.
That command purges the flow cache too, since cached flows went on flooding after the mirror was gone.

**The test.** `OpenVswitchTest.aBridgeThatMirrorsIntoAVlanIsRefused`, which fails without the fix.

**What it cost.** A bridge with such a mirror gets no new agent until that is removed, even if its ports' `trunks` confine the VLAN.

**What is left (K31).** The agent removes no mirror, since that is a setting which an operator made on purpose. So it floods until the operator acts, as `aMirrorThatIsAddedLaterFloodsNothing` shows.
A mirror with an `output_port` is not judged at all.

**Since mended:** see [the later entry](unsafe-bridges-are-repaired.md).

## A mirror to a port in use (3-T76)

**Found by** a model trying that suspicion on real processes.

**How it showed.** A mirror's `output_port` was one tenant's port, which then got another's packets, with no alarm.

**The fix.** Such a mirror is the same flaw, and is removed, if its port is bound to a port of the fabric or is a link's (`ServedPorts`). That also holds if the attachment comes later.

**The test.** `OpenVswitchTest.aMirrorIsRemovedOnceItsPortIsATenantsAndOneToAFreePortStays`.

**The cost.** Beside any mirror, each change of the database takes one more read. A commit that attaches a tenant to a monitoring port ends the monitoring.

**A second model** found that a removed link which had never run BFD kept the key by which links are known, so a mirror to its port was deleted. The key now goes with the link (`aFormerLinkThatNeverRanBfdNoLongerPassesForOne`).
A link whose `bfd_local_dst_mac` an operator has set never gets that key, so a mirror into it went unnoticed. It now gets `bfd:link-of-hitless` instead (`soIsOneIntoALinkWhoseBfdHasAnAddressOfItsOwn`).
