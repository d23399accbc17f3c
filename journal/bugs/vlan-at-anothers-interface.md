# A tenant took a VLAN at another tenant's interface (AC1, AC2, PK1, RC5)
<!-- topic: Security -->

**Found by** two testers on Open vSwitch, and RC5 by a third one's checker.

**How it showed.** A token with `leaf-1:32768-65000` attached VLAN 5 at the port that another tenant's interface had been given. Ten of ten datagrams passed each way. The owner's next change of that machine was refused, and its automatic rollback never came.
In RC5, a commit that took another tenant's VLAN was accepted, because the next commit of its wave gave the VLAN up.

**The cause.** The ledger kept a named attachment from a port with another's VLAN, but never a numbered one from a named port. And it settled races between owners by a wave's last policy alone.

**The fix.** `AttachmentClaims` now has all checks of attachments. A VLAN is refused at a port where another tenant has an interface or a peering in a live, open or reserved version. A new interface also avoids a port that another's rollback may bring back.
Owners judge so at level 12 too. From level 13 the ledger does, and checks what each step of a wave puts.

A pair that an earlier release has let in raises an alarm, and stops neither tenant's changes. Both need level 13: a replica of 0.9.0 would refuse the owner's wave, and a new alarm would stop the upgrade.

**Turned down,** on paper: ending a wave before a step that gives up what an earlier one has put. It would mend RC5 at level 12, but a tenant that toggles an attachment would get one wave for each pair of commits.
Room and a token's bounds are still judged by the last policy alone, which is right, since no other reaches a switch.

**The tests.** `NeighboursTest` and `AttachmentClaimsTest`.

**The cost.** Each replica unpacks the earlier steps of a wave once more. At level 12 two owners can still race an interface and a VLAN onto one port.
