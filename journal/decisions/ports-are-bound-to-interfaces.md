# A port is bound to its interface
<!-- topic: Agents and switches -->

**The problem.** An attachment names an OpenFlow number, and nothing asked which interface had it. After a machine was unplugged and Open vSwitch restarted, a new
interface got the free number. It received 10 of 10 of the tenant's packets, and sent 10 of 10 in. A machine that came back under another number got nothing, and
no status said so. A bond's failover lost 10 of 10 packets each way, since OpenFlow sees only the members.

**The constraint.** Stored rules keep their bytes, digests and flow entries, and a policy's `port` stays a number. So the number became the port's name, and
something below the tenants' entries has to map it to whatever serves it now.

## Following the interface

| option | verdict |
|---|---|
| Give the interface its number back with `ofport_request` | Reasoned, not built. It needs no new flow entry, but it overwrites an operator's setting, takes ports out of the datapath to renumber them, and does nothing for bonds |
| Rewrite the tenants' entries with the real numbers | Reasoned, not built. One move rewrites every rule that names the port, and each reading would have to be translated back |
| Shut a stranger with `NO_RECV` and `NO_FWD` | A port's configuration comes and goes with the port, so the stranger would be open until the agent reacted. It also stops LACP |
| Three fixtures for each port that is not plain | Chosen. One mechanism serves a moved port, a bond and a closed port |

On the way in, a fixture sets `in_port` to the policy's number. The way out is harder, since the tenant's delivery entry both writes the addresses and outputs to the number.
No switch outputs to the port that a packet came by. So a fixture above that entry sets `in_port` to the port, clears the stamp so as not to match again, and resubmits.
The tenant's output is skipped, and a fixture in the last table does the real one. A port whose interface has its number gets no entry, so an upgrade writes nothing.

A bond is Open vSwitch's `bundle` action, which picks a live member by carrier, LACP or BFD. It needs no group and no agent, and `BoundPortsTest` fails a bond over with the agent stopped.

A missing port is closed at once, before any stranger comes. A write that brings a port's first attachment has the port's fixtures in its own bundle, so a refill is never open for a moment.

## Where the binding lives

| place | survives | verdict |
|---|---|---|
| The agent's disk | Not a lost disk, which the fault model allows | No |
| The flow tables | Not a restart, which is just when numbers change | No |
| The ledger | Everything | Not built. It costs a record for each port, and an agent could close nothing until it had heard a controller |
| Open vSwitch's database | All but the loss of that database, which also holds the interfaces and the datapath id | Chosen. It is in the switch's row, because network managers make the bridge again at each boot |

The binding is also the operator's handle: setting the key gives the port to another interface. Taking `ofport_request` as consent was rejected, because an orchestrator that
reuses the lowest free number sets it too. It counts only for a port that has never had an interface.

A binding ends when commits have removed the attachments that it was made for. Empty tables and repairs end none, since that is how a restart looks.
A refill that brings a port with no binding shows that the database was lost, so that port waits for an `ofport_request`. The first version bound it by number.

**Handing a port over.** The first version ended a binding only at collection, and remembered in memory which attachments had come since. A second reader, another model, deleted a machine, emptied its tenant,
and attached a new one to the same port under another VLAN. That host was dark for 12.6 s after its commit was answered, and for good if the agent restarted meanwhile.
Ending the binding at the flip would hand the old tenant's late packets to the new machine. So the port passes as soon as all its other attachments only await collection, and an entry for each of those drops
what is delivered to it. The port is stored as waiting until they have gone, so a new agent works out the same entries from the tables.

## What it costs

A commit that leaves the set of ports in use as it is pays one comparison of that set for each turn of the agent. One that gives a port its first attachment waits for
two readings of the database and one write, between its prepare and its flip. On saturated cores such commits took a median of 165 ms, against 136 ms for the same ports' second attachments (30 each).
The controllers' cores hear nothing: the states are kept beside the stream, for display.

## Wrong guesses and failed runs

- `set_field` on OpenFlow's own `in_port` is refused with `OFPBAC_BAD_SET_ARGUMENT`. Nicira's 16-bit field works.
- We expected a new interface with `ofport_request` to take its number from one that had got it by chance. Open vSwitch 3.1 gave it another, and one of 11 tests failed.
  A waiting port now takes the interface that asks for its number, whichever it has.
- A veth pair that was deleted and made again under its old name received packets, and sent none. Open vSwitch 3.1's user-space datapath does the same with no agent: 10 and 0 of 10.

## Evidence

After the fix for handovers, the new host carried packets 0.4 s after its commit, also with a new agent. The three reproductions now show 0 and 0 packets, the port in `status`, and 10 and 10 packets. `BoundPortsTest` runs on a real Open vSwitch. The simulation's `InterfaceTrial` shuffles
interfaces beside agent deaths, lost disks and restarts, and checks packets after every bundle. It has five planted bugs, one of them for [an unsafe bridge](../bugs/unsafe-bridges-are-repaired.md), and has no bonds or handovers.

## What is left

- The tables know only numbers. An interface that took a served number by `ofport_request` was served until the agent reacted.
  With the agent up, and both changes in one transaction, 43, 80 and 58 packets leaked at up to 1,000 a second, at a load average near 150. [A later entry](numbers-in-service-are-pinned.md) closes what can be closed.
- With an empty database, a port whose attachments come back by a tenant's next commit, before the refill, is bound by number again. So is one that an agent finds in saved flows.
- If a port's last attachment goes while the switch is blank, or by a repair, its binding stays. Another interface there is then refused, with an alarm, until the binding is moved.
- If an attachment is added to a missing port before the old one is removed, and the agent restarts in between, the binding stays too.
- A port that is not plain takes one entry of the delivery table, whose limit an operator may have set to exactly the capacity.
