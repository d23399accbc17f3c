# A miss went on to the next table (T4)

**Found by** a tester.

**How it showed.** After `ovs-ofctl -O OpenFlow11 mod-table br0 all continue`, a host with no attachment wrote a tenant's tag and reached that tenant's host. It outlasted
the set-up of the bridge and a restart of the agent.

**The cause.** The tables rely on Open vSwitch's default for a miss. OpenFlow 1.4 can neither read nor set it.

**The first fix.** The documented set-up puts that default back, so a bridge that is taken over from another controller is safe. `OpenVswitchTest.theDocumentedSetUpMakesAMissDropAgain` fails without it.

**A second reader** ran the set-up on a new bridge of Open vSwitch. A packet that is sent out and then misses in table 7, as the agent's do, still leaves, and another program's table was kept.
A run under load on bridges whose tables were set so passed.

**The rest.** Whoever enabled an older protocol afterwards could do it again. An entry that drops the rest would take one place of the capacity in five tables. So from format level 5 on, the fixtures of an Open vSwitch
make a packet that goes on match nothing:

| after a miss in table | it would have | now |
|---|---|---|
| 1 | been stamped as the tenant that its host wrote | table 0 has cleared that address |
| 2 or 3 | met the rules of all generations | table 4 drops a packet without one |
| 5 | left by the link whose port its floor reads as | table 4 has cleared the floor |
| 7 | met other programs' tables | a last entry drops it |

No packet misses in table 6, since a rule delivers only to an attachment of its own version.

**Tests.** `OpenVswitchTest.aHostForgesNoTenant...`, and `noPacketFaresOtherwiseWhenEveryMissGoesOn`, which traces 36 frames under both settings.

**Cost.** Two more entries, and 34 that change in one bundle when the level is raised. The agent still can't see the setting.

**A second reader** of the rest raised the level under traffic, and then set all eight tables to go on after a miss, with the agent up and down. No packet was lost, and no agent repaired anything.
Forged frames were left to the two tests, which were read.
