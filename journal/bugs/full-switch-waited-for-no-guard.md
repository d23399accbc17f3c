# A full switch did not wait for the guards after a reboot (3-T91)

**Found by** a model reading the agent at `a963ec6e`. It was shown in the agent's core, and not on real processes.

**How it showed.** A rebooted switch whose versions and guards nearly filled its capacity let packets in at once, though a guard may have come while it was off.

**The cause.** The agent took a full table to mean that no guard could have come, and that its two entries which hold packets back would not fit. But old versions leave room for guards, tenants can go and capacities rise.
And the table has since got room for all guards beyond its capacity.

**The fix.** It always waits.

**The test** is `RefillTest.norIfTheTablesAreFull`.

**The cost.** With no controller, such a switch is back 1 to 5 s later, like any other.
