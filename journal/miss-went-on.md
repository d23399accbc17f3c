# A miss went on to the next table (T4)

**Found by** a tester.

**How it showed.** After `ovs-ofctl -O OpenFlow11 mod-table br0 all continue`, a host with no attachment wrote a tenant's tag and reached that tenant's host. It outlasted
the set-up of the bridge and a restart of the agent.

**The cause.** The tables rely on Open vSwitch's default for a miss. OpenFlow 1.4 can neither read nor set it.

**The fix, in part.** The documented set-up puts that default back, so a bridge that is taken over from another controller is safe. `OpenVswitchTest.theDocumentedSetUpMakesAMissDropAgain` fails without it.

**What is left.** Whoever enables an older protocol on the bridge afterwards can do it again, and `aHostForgesNoTenantThoughAStrangerHasChangedWhatAMissDoes` is expected to fail.
An entry that drops the rest would take one place of the capacity in five tables. Clearing the tag in table 0, and the metadata in table 4, would take none. That changes
over 30 entries on every switch, and has not been tried.

**A second reader** ran the set-up on a new bridge of Open vSwitch. A packet that is sent out and then misses in table 7, as the agent's do, still leaves, and another program's table was kept.
A run under load on bridges whose tables were set so passed.
