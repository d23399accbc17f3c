# Routes hash 20 bits of a connection, so that connections share cached flows
<!-- topic: Agents and switches -->

**The problem.** Open vSwitch caches a flow for each value of the bits that its lookup examined, and [`bundle_load`](underlay.md#no-groups) examined the whole connection. We knew that, and had not measured it.

Two leaves and two spines of Open vSwitch 3.1 in user space, on three cores of a machine with a load of 100. One host sends another 4,000 frames a second for 12 s over 10,000 UDP connections, while its tenant commits 25 times. Each cell has two runs.

| | flows cached at the first leaf | its CPU, in s | a commit's median, in ms |
|---|---|---|---|
| A hash of the whole connection (`1620c588`) | 10,008; 10,007 | 10.5; 12.1 | 272; 296 |
| An explicit path, in turn with those | 7; 7 | 4.5; 3.9 | 154; 49 |
| **A hash of a sample** | 70; 70 | 3.9; 4.5 | 164; 112 |
| An explicit path, in turn with those | 9; 7 | 4.7; 4.7 | 176; 99 |

No frame was lost or mixed.

| option | verdict |
|---|---|
| Select groups, which hash in the datapath | About as few flows. But no monitor tells of a foreign write to a group, and reading back, mending and restoring would all be new code. Not built |
| Hash only the addresses | One line, but two hosts would use one path. Not built |
| **Hash a sample** | Chosen |

`bundle_load` can hash no register, but it can hash the Ethernet source. So a route saves that on the stack, has one of eight entries copy the sample into it, chooses, and puts it back. A copy examines only the bits that it copies.
The entries exist because OpenFlow lets only one that names TCP read TCP's ports. A route with one port takes no sample.

The sample is the low 4 bits of each address, and bits 1 to 6 of each port, since Linux gives its connections even ports. Two hosts and one service thus have at most 64 cached flows, and 64 shares to spread over the paths.
Many clients of one service have 1,024 on a spine. At an edge whose rules name each client, nothing is gained.

**The first run failed**, with no route on any switch. Every fixture for IPv4 gets a twin for IPv6, and Open vSwitch refused a twin that read IPv4's addresses. The built-in switch now refuses it too.
It has no cache, and goes on hashing the whole connection.
