# A switch that rebooted during a restore was not refilled

**Found by** seed 176 of the simulation, once [surveys were paced](../decisions/surveys-after-a-handover.md) and its timing had shifted.

**How it showed.** The lost history had raised a switch's capacity from 5 to 8, and used the room. The restored ledger said 5 again, and the agent set the switch's limits to that, which removes nothing.
Then the switch rebooted. The agent set the same limits, and the switch refused the rules that it had held.

**The fix.** An agent that puts back what it remembers sets limits under which that fits. The next survey sets them to the ledger's again. `RefillTest` has the case.
