# A machine without an id was served as the next tenant's after an isolation (AB1)

**Found by** a tester, at `9596a51bd`.

**How it showed.** While a leaf was isolated, one tenant gave up an untagged port and another took it. After the return, the first tenant's machine got 100 of 100 packets of the second, and sent 100 of 100 into it.

**The cause.** Only an interface with an `iface-id` counted as a machine that might still be plugged in.

**The fix.** Every interface counts, except those that are known to outlast their tenants: a network card, a bond, and a trunk (`StoredBindings.isLastMachineOf`). A trunk has no id, and serves only tagged attachments, before and after.
The switch now notes whether a port has had an untagged attachment on its interface, since a reboot takes the tables.

The same mistake let a port be bound by its number to the last machine of another port, which had got that number by chance. Such an interface must now ask for the number.

Counting every virtual interface as a machine was the first idea. But a veth or a patch that carries many tenants' VLANs would then be closed whenever one of them passes on, and the lab's ports are of that kind.

**The tests.** `BoundPortsTest.norOneWithoutAnIdThatIsNoTrunk`, `norAnotherPortsLastMachineThatHasGotTheNumberByChance` and `aCardPassesOnWithItsUntaggedSide`.

**The cost.** One more key for each port in Open vSwitch's database.

**A machine that tags its own frames** still looked like a trunk. Nothing on the switch tells the two apart but their past, so a trunk must now have served several tenants on that interface (`PortTenants.areSeveral`).
A true trunk that has had only one tenant is therefore closed until it is bound by hand, which is the safe one of the two mistakes. The case `20, 20` of `norOneWithoutAnIdThatIsNoTrunk` failed before.

**What is left.** The switch can't see which machine is behind a card or a trunk, with or without an isolation. A machine that has been attached to two tenants counts as a trunk.
