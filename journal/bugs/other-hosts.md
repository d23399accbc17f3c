# Hosts that are not the lab's

**The problem.** Only a default Debian host had been tried. Other systems' bug reports, replayed here, found the first four faults below. We then ran one controller, agent and
switch in namespaces that were set up otherwise, and found the next three. The last came from reading the install steps.

| host | what happened | fix |
|---|---|---|
| Open vSwitch under its own user | The agent's unit waited for ever on "Permission denied" | `CAP_DAC_OVERRIDE`. Joining the group doesn't help: the sockets are `rwxr-x---` |
| Data folder `noexec` | The controller called its ledger damaged | Native code ships unpacked in `lib/native`. So do Netty's TLS and epoll libraries, which were unpacked into `/tmp` |
| Open vSwitch 2.17 | It refuses the flow monitor under the xid 0, and the agent waited in silence | That error goes to the monitor's request. Any other without an xid closes the connection |
| A lone controller paused for 1.6 s | It resigned, and was elected again | Ratis uses one setting for the pause after which a leader resigns, and for the wait before it may stand again. We need the second short, so we stop its pause monitor |
| A name with an IPv4 and an IPv6 address, of which only the second works | The agent dialled only the first, and the commit was refused. The command line got through | Each failed dial moves on to the name's next address |
| A Persian locale | Messages had `port ۲, VLAN ۱۰` | The launcher fixes the language |
| No Ethernet address | Every command printed a warning of Netty's | Netty is given a fixed id |
| `umask 077` | The archive, and the folders and files of the install steps, would be unreadable for the user `hitless` | Modes are set explicitly |

A cluster with only IPv6 literals worked as it was. Controllers stop at 64 MiB of free disk, and no metric showed that coming, so there is one now, with an alert.

**Ordinary frames** showed no fault, across two real switches on the user-space datapath. Priority and drop bits, an 802.1ad tag, IP options, ECN, DSCP, padding, 1,500 bytes,
and multicast or zero Ethernet addresses all pass, and a deny holds behind IP options. Two tags, a tag of VLAN 0, and a time to live of 1 are dropped, as the manual implies.

**A failed run.** The first repeat of the `noexec` reproduction gave up after 60 s, beside two other sites at a load average of 200. The controller had opened its ledger by then. Alone, it passed.

**Not tried:** the units under systemd itself, SELinux, FIPS mode, and other processors than x86-64. No test of the project's own runs Open vSwitch under another user.
