# `adopt move` joined hosts that `protected` ports kept apart (TO9)

**Found by** a tester, at `879a69dc8`.

**How it showed.** Two hosts on protected ports got 0 of 10 answers from each other, and 10 of 10 after an import and a move with no finding.

**The cause.** The dump had only flows and groups, so every output was taken to arrive. Steered packets come back by the trunk, which is not protected.

**The fix.** `hitless-steer` lists the ports that are `protected`, `no-forward` or `no-receive`, and the walk drops what they drop. So an import writes rules that keep those hosts apart, and rules that join them are `different`.
The lines are comments, which the command of 0.9.0 passes over.

**The tests.** `AdoptionTest.whatAPortsSettingDropsIsFoundAndNotImported` and `AdoptionIT.noStepPassesOverAGuardOrAPortsSetting`.

**The cost.** A dump takes four more queries on the switch. A port that is `no-forward` only for the moment is imported as closed.
