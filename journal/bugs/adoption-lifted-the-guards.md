# `adopt back` lifted the guards with no finding (TO2)

**Found by** a tester, at `879a69dc8`.

**How it showed.** A guard stopped a moved tenant's port 445. `adopt back` exited with 0, and then 10 of 10 datagrams arrived.

**The cause.** The comparison read only the tenant's policy.

**The fix.** `GuardCheck` gives a `different` finding for each guard that denies a packet which the old flows may pass, in `back`, `move`, `finish` and `compare`.
Walking the guards ahead of the rules would have been shorter. But a guard would then hide a difference of the rules, which shows when it expires, and one flow has only one finding of a kind, so the rules' could hide the guard's.
It is `different` also where the old flows' verdict is unknown, since whoever adopts a bridge with `NORMAL` accepts `unknown` at every step.

**The tests.** `AdoptionIT.noStepPassesOverAGuardOrAPortsSetting` and `AdoptionTest.aGuardIsFoundIfTheOldFlowsMayPassWhatItDenies`.

**The cost.** A tenant that a guard covers is followed through the old flows twice, and may need `--accept different` to move.

**What is left.** `back --switch` has no controller to ask. `guard status` can't name the tenants that the old flows carry, since only the switches know them.
