# `adopt complete --undo` cut off new attachments (3-Q2)
<!-- topic: Bugs -->

**Found by** a model following up the known issues, at `9af0c8e3`.

**How it showed.** A tenant and a host that had been added since `complete` lost every packet, and the command exited with 0.

**The cause.** A complete switch steers whole ports, and records no new attachment. The undo also sent everybody's IPv6 to the old flows.

**The fix.** The undo first steers every attachment, with its IPv6 (`CompletedPlaces`). A switch where that fails stays complete.

**The test.** `AdoptionIT.noStepThatGoesWrongOrIsUndoneCutsATenantOff`.

**The cost.** The command reads every tenant, and an attachment takes a fourth steering flow.
