# The agent finds the hosts of an endpoint that names no `mac`
<!-- topic: Agents and switches -->

## The problem

A file in the form of 0.2.0 may leave out an endpoint's `mac`, and must stay accepted. Its frames were then broadcast. Linux takes UDP and ICMP from a broadcast frame, but drops TCP
without a word, and a router forwards nothing from one. So `apply` and `trace` said yes, ping worked, and no connection opened. [We had thought](arp-and-dhcp.md#endpoints-without-a-mac) that this could not be mended.

## The options

Only the last was built.

| option | verdict |
|---|---|
| Refuse such files | Breaks their users, whose UDP works |
| Open vSwitch's `learn` action | A server that has never spoken stays unknown, since no action makes an ARP request out of a segment. The agent would also have to tell learnt entries from drift |
| One address for each attachment | A /24 with ten hosts on one VLAN gets its UDP by broadcast today, and nine would lose it |
| Commit what is learnt | A host could make versions, and would need a controller to get a connection |
| **The agent asks by ARP when a connection is opened, and keeps the answers in fixtures** | Chosen |

The compiler sets `learnMac` on the attachment. Without a flag, the entries of attachments that are installed already would have changed under a new agent.
The delivery entry still writes the broadcast address, but leaves the output to table 7, where a fixture replaces it. So versions, tracking and bound ports work as before, no capacity
bounds what is learnt, and the next agent reads it back. Only TCP is redirected, so a wrong entry can't take away anything that worked.

The agent sees a copy of ARP and of opening segments, within the attachment's meter, and no packet waits for it. Each opening asks again, at most once in 0.8 s, which finds a host that was replaced.
The first opening is lost, and TCP repeats it after a second. Holding it would not have saved that second, since the answer can reach the client's edge before that has its own entry.

Nobody answers for an address behind a router. Such addresses go to whoever last opened a connection from one of them, or else to the first that sent ARP.

A host that keeps changing its address causes at most two writes of fixtures in 0.8 s on its switch. An attachment with a `mac` pays nothing.

## What is left

A router that has never sent anything can't be found by anybody, since the file names neither of its addresses. A file with a prefix and no `mac` gets a warning that says so. Below format level 6
nothing is learnt, and the warning says that too.
