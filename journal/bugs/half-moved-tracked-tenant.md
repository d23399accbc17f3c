# A half-moved tenant with tracked replies could open no connection (3-F9)

**Found by** a model testing adoption, at `9af0c8e3`.

**How it showed.** The shell to one switch broke during `adopt move`, which called that safe. None of 10 connections opened.

**The cause.** Requests crossed one network, and replies the other, whose tracker had seen no request.

**The fix.** If a switch fails, such a tenant is steered back on all its switches, and the command says so. That goes for a tenant whose rules track, or whose old flows can't be followed.

**What we didn't do.** Letting replies in untracked meanwhile would pass packets that neither network allows.

**The test.** `AdoptionIT.aTrackedTenantIsNotLeftHalfMoved`.

**The cost.** One more request to each switch after a failure.

**What is left.** Such a tenant is still split if the command itself is killed, if a switch takes the step and then can't be reached, and while it is `returning`.
