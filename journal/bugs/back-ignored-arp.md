# `adopt back` gave a tenant to flows that dropped its ARP (3-F10)

**Found by** a model testing adoption, at `9af0c8e3`.

**How it showed.** The old flows for ARP were deleted after `finish`. `back` found nothing, and the hosts lost each other when their entries expired.

**The cause.** The comparison leaves ARP out, since no rule has a say in it.

**The fix.** For a finished tenant, `ArpCheck` follows the request and the reply between each two hosts that the old flows connect. One that is dropped is `different`, and one that needs
the old controller is `unknown`.

**The test.** `AdoptionTest.arpThatTheOldFlowsWouldNotCarryIsFound`, and the end of `AdoptionIT.noStepThatGoesWrongOrIsUndoneCutsATenantOff`.

**The cost.** `back` walks the old flows twice. Hosts with static neighbour entries may need `--accept different`.

**What is left.** A flow that floods, or is `NORMAL`, is taken to work.
