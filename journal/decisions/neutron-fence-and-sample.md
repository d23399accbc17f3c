# A call to Neutron stops older commits, and compares a sample
<!-- topic: For operators -->

## The wrong answer (9-N4)

[The driver](neutron-driver.md) reads the tenant, then Neutron, and commits the difference on the version that it read. A call that deletes what another's commit is still bringing finds no difference, and returned. That commit then took effect.
The window is long when the commit waits for a switch whose agent is away.

| option | verdict |
|---|---|
| A lock for each network, held from the read to the commit | A commit outlives the process that sent it, and so its lock |
| Cancel the tenant's waiting commits | The list of them is not linearizable |
| Every call must win a commit of its own | Twenty callers would need some 200 attempts, where the winner now carries the others' changes |
| **A call returns only once the tenant has left the version that it first read** | Chosen. If nothing else moves it, the call commits an edit that changes nothing |

That is enough only if every commit sends what Neutron had after its base was made. Three siblings broke this, and each has a test that failed first:

- The later parts of a refused edit went out from the first read. So did the first edit after a tenant's empty file. Neutron is now read again before each.
- A pass ended once the items of its first difference were right, though the older commit had just brought another. It now compares with all that it first read.
- A call whose edits were all refused had made no version.

In return a pass no longer reads Neutron again after its commit.

On real processes the empty edit then waited 50 s, which was half of its time. A small tenant's edit is compiled whole, and so seemed to interfere with every commit before it. Two edits of machines now keep their order only if their differences or their machines meet.
The test on real processes failed with the old driver in one of two runs. I did not find why the other passed.

## A call's cost

The rules depend only on which profiles are in use. So a call compares its own port, three ports of each profile, the subnets and the rules, with the same code as a whole pass.
If Neutron no longer has the profile in any of those ports, and the file has more of them, the pass reads everything.

| option | verdict |
|---|---|
| Keep the tenant's items in the process, and follow its history | It is state that a restore or another process can make wrong |
| Compare only the port | A rule that was deleted while its group had no port here would be served to the next |
| **A sample** | Chosen |

Quick calls could overtake a whole pass for ever. So after its second whole read, a pass goes on with only the ports that differ.
A change whose own call failed was sent by the next call for its network. Now only the sweep sends it, unless the port happens to be in a sample.

These are the processor seconds that Neutron and the driver spent on creating and deleting one bound port, four times in a row, on a crowded machine. The other ports were written straight into Neutron's tables.

| ports in Neutron | 0.8.0 | now |
|---|---|---|
| 1 | | 0.6 to 1.0 |
| 3,000 | 3.5 to 6.2 | 0.6 to 0.9, with one port in the tenant |
| 10,000 | 9.3 to 22.3 | 0.8 to 1.4, with 3,001 ports in the tenant |

The columns are not quite alike. My script expected a call to load the ports, which only a sweep does. So the new driver met a smaller file than the network's, and the old one ran beside or just after its first sweep.

## What is left

- No call has been timed with 10,000 ports in the tenant, and I did not check that a sweep loads so many.
- Each call still fetches the whole file, and splits it into lines.
- A rule's deletion goes to the networks in which Neutron has a port of its group. If another call has just taken the last such port out, the rule holds for that port until that call's commit.
- Neutron itself has not driven the kernel datapath. `audit.kernel --tracking` sends edits in the driver's form, and passed once, with a peering too.
