# With an OVSDB manager, any host reached any tenant

**Found by** a tester.

**How it showed.** The switch's host had `ovs-vsctl set-manager tcp:…`. A tenant's host sent TCP from the manager's address and port, with another tenant's VLAN or tag.
It came out at that tenant's attachments, on that switch and on another, past a deny of all TCP. There was no alarm, and `dump-flows` showed nothing.

**The cause.** For each manager or controller on the network, Open vSwitch's in-band control puts hidden flows with `actions=NORMAL` above all others in every bridge, whatever the fail mode.

**The fix.** The agent sets `other_config:disable-in-band=true` on its bridge before it serves, and again whenever the database shows it unset. It doesn't refuse a bridge for lacking it, since every
existing bridge does and the upgrade would stop. If the database refuses the write, the log gives the command. The set-up in agent.md sets it too, which covers the time before the first agent.

**The test.** `OpenVswitchTest.inBandControlIsTurnedOffAndKeptOff` looks at the setting. The tester's packets, sent again, came out nowhere.

**What it cost.** A manager that was reached through the tenants' bridge is cut off by the upgrade. agent.md has always asked for another bridge for that.

**A second reader** added a manager under a running agent, and removed the setting and set it to false: nothing leaked 1.5 s later. With the setting removed and the agent down the packets leaked, until the agent was back. `forward-bpdu`, multicast snooping and `flood_vlans` leaked nothing, but [a mirror did](mirror-into-a-vlan.md).
