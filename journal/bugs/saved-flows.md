# Saved flows mixed versions after `ovs-ctl restart` (K7)

**Found by** the review of `9aeba45`.

**How it showed.** A deny moved from one leaf to the other between the save and the stop. Both versions denied the packet, and about 100
got through at each restart.

**Cause.** Forwarding begins when `flow-restore-wait` is cleared, and the agent only began then. The saved newest row serves every later stamp.

**Fix.** An agent that remembers its tables, and finds an Open vSwitch that has had no master since it started, shuts all ports before
anything else (`PortGate`). A restore leaves ports alone. Whichever agent serves opens them once its tables are mended, and looks again every 0.8 s,
in case a paused agent shuts them late. A second bit tells them from ports that an operator has shut.

**Tests.** `OpenVswitchTest.noPacketMeetsSavedFlowsBeforeTheAgentHasPutThemRight`, and the one after it. The review's script exits 0.

**Cost.** The bridge takes no packets until the agent has read and mended it, even if the saved flows were right. If the agent dies just then, it takes
none until the next one serves, and one of the release before never opens them: run `ovs-ofctl mod-port BRIDGE PORT receive`.

**What that left**, until [the latch](#the-latch). It is a race against the restoring script, which an agent that is down or starved loses. A new agent shuts nothing, since no controller tells it
when its switch is reconciled, and it must forward without one.

**A second reader** found two ways to ports that stayed shut. Another bridge at the same address was shut, though no controller might ever admit it: now only the remembered
datapath is. And an agent that had been demoted couldn't open the ports for a successor of the release before, since a slave may change nothing: it now takes a new connection.
Both have a test in `OpenVswitchTest`, and the review's script still exits 0. Ports that a dead or failed agent leaves to one of the release before must still be [opened by hand](../../docs/agent.md#restarting-open-vswitch).

**A second attempt at what is left** failed. While no agent runs, only the saved flows themselves can refuse to forward, so they must depend on something that a restart loses.
Version 3.1's `ovs-save` restores flows, groups and the TLV map, and no meters. So an entry that no packet meets was given a meter, on a dummy bridge. The restore then failed as a whole, and
left the tables empty, as a plain restart does. But that also lost the flow in table 9, which is not the agent's, and it would make every restore fail, right or stale. It was not kept.

A new agent could shut the ports or empty the tables when it finds saved flows. That was not built: it comes after packets have met them, and it can't tell stale flows from right ones without a controller.
Flows are stale only if an agent wrote after they were saved, so one that was down from before the save leaves right ones.

**A tester** found that a running agent opens the ports on saved flows too, after an aborted upgrade or the loss of its data folder. `Takeover.claim` voided its memory whenever the disk
couldn't rule out a successor. But what matters here is only whether the memory is older than the saved flows. It is now kept if the switch has had no master since it started, the tables name the agent's own instance
and no newer mark, and the disk holds no other epoch than the agent's own. A successor that still runs is yielded to first, and blank tables are still left to the controllers.
The tests are `SuccessorTest.itMendsSavedFlows...`, of which the two with those events fail without the fix, and the three after them. The tester's script now counts no packet, in three restarts after each event.

Two other ways were not built: ports that stay shut until a controller has repaired the switch would forward nothing without one, and a serving agent that claimed a new generation could outbid a successor.
That mend let [a replaced agent put older rules over saved flows](older-rules-over-saved-flows.md), until a successor left word for it.

**A third attempt** looked for something that a restart loses without making the restore fail. Two such latches work, each tried by hand on a dummy bridge of version 3.1 with the real `ovs-save`. In both the packet passed
before the restart, also once a port had been added. Afterwards the restore succeeded, and the packet was dropped.

| the latch | what it takes |
|---|---|
| Table 0 has no entry for the packet, and is set to continue on a miss | Only OpenFlow 1.1 and 1.2 can set that, and a bridge is set up for 1.4 alone. The links' entries would move to table 1, which the capacity bounds |
| The packet goes to a failover group that watches a port with BFD and no peer, which `bfd/set-forwarding` holds up | A port of the agent's own on every bridge, since `ovs-ofctl` refuses to watch the bridge's own. And groups, which neither the agent nor the built-in switch knows |

Neither was built, since each changes how bridges are set up and the path of every packet.

## The latch

The save itself loses something. It is `ovs-ofctl`'s text, which prints `tun_erspan_idx` only beside `tun_erspan_ver=1`. So an entry that drops IPv4 with the highest ERSPAN index, and names no version, drops nothing, and comes back
as one that drops all of IPv4 (`RestoreLatch`). It is one fixture from format level 5 on. It needs no port, group, protocol or setting, the restore succeeds, other programs' tables come back, and the cached flow of a packet was no narrower for it.
Nothing but a save and a restore can close it.

`Upkeep` leaves it closed while any part of the tables is suspect. It deletes each slice that it can't vouch for: all of them if it has heard no controller, and otherwise those that it never knew whole or that the switch refuses to have mended.
The shut ports stay, for level 4.

**It rests on an omission of Open vSwitch's**, seen in 3.1 and read in the source of 4.0.90. A version that prints the field would leave the latch open, which is the state before this fix, and would fail the tests below.
A program that saves flows as OpenFlow messages, and not as text, leaves it open too.

**Tests.** `OpenVswitchTest.noPacketMeetsSavedFlowsWhileTheAgentIsDown`, the one after it, which runs the real `ovs-save`, and `RestoreLatchTest`, which sends a revoked packet after every step of an agent.
With the agent killed before each restart, the review's script counts no packet, against some 1,500 each time on `9aeba45`. The simulation's switches have no latch. With one patched in, 300 seeds passed.

**Cost.** `ovs-ctl restart` without a running agent is now a plain restart, even if the saved flows were right: nothing is forwarded until the controllers have refilled the switch. The same goes for `ovs-ofctl replace-flows` with a dump,
and under a running agent that loses packets until it has mended. Each restore counts as a repair. A dump shows an entry that seems to drop everything.

**A second reader** of the latch restarted a bridge of 12,000 rules in `ovs-ctl`'s order, with the real `ovs-save`, while its agent ran, was paused, was killed or was being upgraded, and while the controllers were paused.
None of 5,260 denied packets arrived, it forwarded again each time, and another program's table came back. No packet was lost to an upgrade from `9aeba45`, going back, raising the level, or changes with `ovs-vsctl` while the agent was up or down.
`ovs-ctl` itself, a restart of `ovsdb-server` and the kernel's datapath were not tried.

## Why right flows can't be let through

Take two runs that are alike up to the save. In one, no agent writes any more. In the other an agent, perhaps a new one, commits a deny and dies. After the restart both switches have the same saved text and the same database,
and no agent. So they treat a packet alike, and the second must drop it. No choice of flow entries can fix that. Only something that the agent writes outside the tables could tell the two apart.

Two ways were tried by hand, on a dummy bridge of version 3.1 with the real `ovs-save`:

| the attempt | right flows | stale flows |
|---|---|---|
| The latch expires once no agent renews it | forward | **forward**, if a new agent came and wrote between the save and the stop. That is K7 again |
| An entry in a spare table is a token. The agent voids it by setting that table's `flow_limit` to 0 in the database | forward | The restore fails as a whole, and another program's table is lost |

The second is safe for the agent's packets, but was not built. Every write would first need a transaction of the database and a token that was never used, and a bridge has some 240 spare tables, which belong to other programs.
Voiding a token only when an agent starts would need the expiry too, and would still run out of tables.

**A patch port as the token** was then tried the same way, with a few entries that stood in for the agent's. The closed latch passes a packet only if the port with the token's number is live, and a write first gives that port another number.

| saved flows | an allowed packet | another program's table | a denied first fragment of ICMP, by its trace |
|---|---|---|---|
| Right | passes | is back | **passes** |
| Stale | is dropped | is back | is dropped |

So the token works, and needs no spare table. But a restart also loses the fragment mode and the meters, and nobody has watched the carriers. Right flows would leak until an agent is back, unless the latch dealt with each of those.
One change of the number took 37 ms with `ovs-vsctl`, and each write would wait for one. It was not built into the agent.

So the switch stays dark. `OpenVswitchTest.savedFlowsThatAreRightForwardWhileTheAgentIsDown` shows it, and is expected to fail.
