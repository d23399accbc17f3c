# After `ovs-ctl restart`, DHCP had no limit (3-T2)

**Found by** a model testing switches and their set-up.

**How it showed.** One host's flood of requests was answered in full, and cost another tenant 4 of its 20 answers.

**The cause.** Open vSwitch binds `controller(meter_id=…)` to its meter when the entry is added. Restored entries come before any meter, and read back like good ones.

**The fix.** A tenant's entry that can't exist without its meter shows whether that has been missing. The repair that puts it back now also writes the outputs to the agent again (`HostMeter.withoutUnbound`). That covers a meter that a stranger deleted too.

**The test.** `OpenVswitchTest.repairedMetersDoNotSpoilASaveAndAreBackAfterTheRestore`.

**The cost.** A few more entries in such a repair.
