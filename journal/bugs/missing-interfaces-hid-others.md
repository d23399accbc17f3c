# One tenant's missing interfaces kept the others' from being reported (AC4)
<!-- topic: Agents and switches -->

**Found by** a tester of tokens, on Open vSwitch.

**How it showed.** A token named 1,000 interfaces with long ids, and plugged none in. Another tenant's `upInterfaces` on that switch became empty, so Neutron's ports there would never have become `ACTIVE`.

**The cause.** The agent cut its report at 128 KiB, and put the troubled ports first.

**The fix.** A port that has no room in the report is sent as its number and state, in three bytes (`EdgePortLists`). All 32,000 ports that interfaces can have fit so.

**The test.** `EdgePortListsTest`.

**The cost.** The message about such a port says `(not listed)` in place of its interface. A controller of 0.9.0 ignores those ports, as before.
