# Half of all links never got a lease (9-T8)
<!-- topic: Bugs -->

**Found by** [a run of the load audit](../runs/second-look-at-0.8.0.md#the-load), in which a whole link stopped 13 s after its agent had died.

On a link, bit 31 of a tenant's Ethernet source says that the sender [opened the connection](connection-the-wrong-way-round.md). An entry of table 0 clears it in every IP frame that arrives.
A [lease's](../decisions/link-leases.md) echo is an IPv4 frame too, and its source is the far port's address. That is a hash of the switch's id, so it has the bit for about half of all switches.
The entry lay above those that take echoes, which then matched nothing. `LeasedLinksTest` had missed it, because the addresses of its switch, `leaf-1`, lack the bit.

**The fix.** From level 11, on a switch with leases, the entry has priority 3 instead of 8 (`Feature.UNALTERED_ECHOES`). So a link's own frames are taken before it, and the whole far address is still compared.
The entry that closes a link has that priority too. If a frame meets the other first, it loses the bit, goes through the table again and is dropped then.
The raise moves the entry in one bundle, or else adds before it deletes. A new agent keeps the priority that it finds until its first survey. No frame changes, so the two ends of a link need not change together.

| other option (reasoned) | why not |
|---|---|
| Leave the bit out of the match | Two switches whose addresses differ only there would pass for each other |
| Put the echoes' entries above that entry | They would lie above the latch too, so saved flows would turn BFD packets |
| Match only tenants' destinations | An echo's destination is that of tenant 0, and no single match says "not 0" |

| a link's own frame | its source | before the fix |
|---|---|---|
| Echo | The far port's address | Lost |
| Turned BFD packet | The far port's address | It renewed no lease. An entry that ignores the source still turned it, so sessions came up |
| Tick, and a BFD packet on its way out | A constant without the bit, and the interface's address | Nothing reads that source |
| Question, answer, prompt, drain, and what agents tell each other | A port's address, or a constant | Untouched, since they are not IP |

**The test** is `LeasedLinksTest.aLinkGetsItsLeaseThoughItsFarAddressHasTheOpenersBit`. Without the fix, its links had no lease after two minutes.
The stop of a whole link after an isolation was not reproduced. Level 10 keeps the bug, since its entries are frozen.

**The audit's seed 81009 still fails with the fix.** In one run of `29d6475f`, with the same arguments and on 12 cores, it lost 201 probes from the 39th second and 15 packets of connections from the 47th, against 1,259 and 72 before.
The two later bursts, which were put down to leases, did not come. The first loss fits the spine whose agent was dead when a leaf returned. The second came during the other spine's planned reboot, and is not traced.
