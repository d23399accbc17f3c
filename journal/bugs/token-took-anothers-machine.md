# A token took another tenant's machine (11-N16)
<!-- topic: Security -->

**Found by** a reading of the manual, and shown by a tester on Open vSwitch.

**How it showed.** A token made with no `--port` took the untagged side of a port at which the bank had a VLAN. A token with one port and the range for peerings named the `iface-id` of the bank's new machine. Both machines answered ten of ten times.

**The cause.** No ports meant all ports, and one range stood for peerings and for every interface.

**The fix.** Beside other tenants, `TokenReach` gives a token only what an administrator has stated. [The decision](../decisions/default-token.md) has the options, and what is left.

**The tests.** `NeighboursTest`.

**The cost.** Such a token's commit that adds an attachment goes through the places of that switch once. Some tokens must be replaced at the upgrade.
