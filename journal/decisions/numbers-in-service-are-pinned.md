# Numbers in service are pinned
<!-- topic: Agents and switches -->

**The problem.** [A port is bound to its interface](ports-are-bound-to-interfaces.md), but the tables know only numbers. An interface that got a served number with
`ofport_request` was served until the agent reacted, which a dead agent never does. Open vSwitch 3.1.0's `bridge.c` shows three ways to get one:

1. Ask for it while its holder has asked for nothing. At the *next* change to the database, both are taken out and the asker gets the number.
2. Ask for it while its holder has asked for it too. The asker waits, and gets the number once the holder has gone, which may be months later.
3. Ask for it after its holder has left it.

The earlier entry says that the first doesn't happen. That was wrong: its test made no second change to the database.

## The experiment

One bridge of Open vSwitch 3.1.0 with the dummy datapath, no agent, one flow from the port `till` to the number of `vault`, and about 2,500 packets a second.
The figure is what the stranger `lodger` was sent within 0.2 or 0.3 s. The first two rows ran once, and the others ten times.

| defence | what happens | packets leaked |
|---|---|---|
| None | The stranger asks for the number (1) | 776, and for good |
| `vault` asks for the number that it has | The same | **0** |
| The same | `vault` is deleted and the stranger asks, in one transaction (3) | 490 to 537, and for good |
| A spare interface waits for the number | The same | About 510 in five runs, and 0 in five: either may win |
| The same | The same, in two transactions | 0 |
| `vault` is marked as not live by passive LACP, and the flow serves only a number that is not live | One transaction; two | 10 to 16; 11 to 15. A new port is not live at first either |
| No number is ever reused: the stranger gets 77 | One transaction; two | 2 in one run, and 0 in nine; 0 |

The last row is the bound on every design. No entry names 77, and packets still arrive there. The likely cause is that cached flows name the datapath's own port number,
which is reused at once. So no content of the tables can close the third way entirely. Nor can the database refuse the request: the schema has no index on `ofport_request`.

## The choice

The agent closes the first two ways in advance, so they stay closed when it is dead. It *pins* an interface by setting its `ofport_request` to the number that it has,
which doesn't take it out of the datapath. It pins those that serve a port, and those that ask for a serving one's number. A rival's own request is given back
only after the tables have closed that number. The pin is in the transaction that stores the binding, so a commit makes no further round trip.

An `ofport_request` is also the operator's consent to serve a waiting port. A pin must not read as that, or a moved interface would pass to the tenant that next attaches
its new number. So `external_ids:hitless-pin` says that the request is the agent's, and which one it has replaced.

The third way is an operator's explicit order to give a stranger that number before the port is closed. It is stated in the fault model, with what to do instead.
So is a rival that both arrives and sees the holder go while the agent is down, since it takes the same order.

| not taken | why |
|---|---|
| The spare interface | It doubles the ports, fails in one transaction, and would compete with the real interface at each restart of the switch |
| Marking by LACP | It leaks all the same, and bonds need liveness for their failover |
| Moving served interfaces to numbers that nobody would ask for | Reasoned only. Renumbering drops packets, and every port would take an entry of the delivery table |

**Evidence.** Three cases of `BoundPortsTest` run on a real Open vSwitch, two of them with the agent stopped. The simulation's `InterfaceTrial` ends with a dead agent and
strangers that ask for every number, and catches the planted bug `number-in-service-not-pinned`.

**The third way is the open bug 3-T21.** With no agent, the tables are all that judges a packet. An output names a number and nothing else, and a new port starts out open, so no entry can tell the number's next holder from its last.
The table above has the attempts. `BoundPortsTest.nobodyIsServedUnderANumberThatItsHolderHasLeftWhileTheAgentIsDown` is expected to fail.
