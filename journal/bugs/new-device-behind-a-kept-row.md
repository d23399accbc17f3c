# A new device behind a kept row was served as the old machine (11-N18)

**Found by** reading, when [interfaces got their origins](../decisions/interface-origins.md#what-is-left). A tester listed it as open.

**How it showed.** A script that plugs machines in with `--may-exist add-port` keeps the row of `vnet0`. The next machine that gets that name, and has no `iface-id`, got the last one's port.

**The cause.** An interface without an id was known by its name and its row, and both stay.

**The fix.** From format level 13 a binding also has the device's `ifindex`, and the id of the boot in which the kernel gave it out. Another index in the same boot is another interface.
That leaves out network cards, which have their address, and the devices that Open vSwitch makes itself, since those are new whenever it starts.

**The tests.** `BoundPortsTest.anotherDeviceBehindAKeptRowIsShutOut` and `PortBindingsTest.anotherDeviceBehindTheSameRowIsNotServed`.

**The cost.** A machine without an id whose device is made anew must be bound again, as it must if its row is.

**What is left.** After a reboot every device is new, and nothing tells a namesake behind a kept row from the machine itself. Nor can a binding that 0.3.0 left stale be told from one that an operator has set in advance. An `iface-id` settles both.
