# ARP is answered while Open vSwitch restarts
<!-- topic: Agents and switches -->

**Problem (K36).** The kernel datapath has no action that writes ARP, so only `ovs-vswitchd` can answer. It is away from its stop until `flow-restore-wait` ends. In the [guest](kernel-guest.md) that takes 25 s,
and a host whose neighbour entry expired meanwhile dropped 74 of its own packets. The test had then been [loosened](arp-and-dhcp.md#on-the-kernel-datapath) by pinning the entries.

| option | verdict |
|---|---|
| Send each host fresh answers just before | Nobody records what a host has asked, and it gains only some 20 s. Reasoned |
| Confirm only the requests that are sent to the gateway's own address | It needs no tables, but fails a host that has lost its entry, or refreshes it by broadcast. Reasoned |
| A packet socket on each interface | It can't serve an internal port, or one in another namespace, and it filters every packet of the port. Reasoned |
| `tc` or eBPF | `pedit` can't copy a field, and a program needs a compiler or a blob. Reasoned |
| Flows in the kernel that send requests to a socket of our own | Built, and never committed. The flows matched, and nothing came: since Linux 5.14 the daemon has the kernel choose the socket by CPU, and the one that a flow names is ignored |
| **Take over the addresses of the daemon's sockets** | Chosen. It changes nothing in the kernel, so nothing needs undoing after a failure, and it serves every kind of port |

`hitless-answer-neighbours` reads tables 0 and 1 before anything is stopped, so the tenants' entries still decide who is answered. When the daemon's process ends, it binds netlink sockets to the addresses that the daemon had.
The kernel goes on sending there until the next daemon starts its handlers, which is just when that can answer. The tables can't go stale meanwhile in a way that matters: no write is confirmed before the wait ends.

It is in Python because Java has no netlink sockets, and Debian's Open vSwitch depends on Python anyway. It has no meters, since it gives one answer for each request, to the port that asked.
It also gets every packet that no cached flow covers, and drops those. A flood of them can crowd requests out, as it can at the daemon.

## Tests

The guest no longer pins anything. It stops the restart script twice, when the old daemon has gone and when the new one waits. Each time one host of each tenant forgets its entry and the other probes it, and the script goes on only when all have been answered.
So the test meets an expiring entry however fast the machine is, and the answer can't be the next daemon's.

The test of the known bug demanded that the datapath answer alone, which no datapath can. It is replaced by the above, and by one that compares the script's answers with the tables of a real agent, also on a port that has changed its number.

The guest's first run with this passed, at a load average of over 100: its restart took 61 s, and none of 41,355 packets was lost. In the trial with flows of our own, where no request reached the script, no host was answered.
