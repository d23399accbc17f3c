# An interface that was replaced under its name got the old tenant's traffic (Y11)

**Found by** a tester, after reports about other controllers, at `9596a51bd`.

**How it showed.** The agent was down, and one transaction deleted `vnet0` and added another machine's interface under that name, with no `ofport_request`. The stranger got 10 of 10 of the tenant's datagrams, and sent 10 of 10 in.

**The cause.** Open vSwitch keeps the OpenFlow port when a row is replaced by one of the same name and type, and the tables know only that port's number. On Open vSwitch 3.1 the port kept its number, address, state and
configuration bits, and a monitor heard no port status. So nothing that OpenFlow sets can mark the old interface.

**The options.** The first guess was that no fix is possible, as had been thought of 3-T21. What is needed is something that lives in the database's row, and that a flow can ask about.

| option | verdict |
|---|---|
| Check the source's Ethernet address | Reasoned. It stops no delivery, and cuts off a machine that sends from a second address |
| A port's configuration bit | Tried. It outlasts the row |
| `protected`, or a mirror that refers to the row | Reasoned. No flow can ask about the first, and a bridge has only 32 mirrors |
| BFD or CFM with no partner, which makes the port not live | Reasoned. It sends packets to every machine |
| **Passive LACP with no partner** | Chosen. In 4 s the port sent 0 packets, and was not live. A plain output still reached it. After the replacement it was live |

**The fix.** The agent gives a named interface's row that setting, as a *seal*. Once the switch calls the port not live, the port's entries ask for that with `bundle_load`, which hashes nothing, so cached flows stay as wide as they were.
On the way out its result goes to `in_port`, so the output to a live number is skipped. On the way in it goes to the metadata, and a second lookup in table 0 lets only the sealed case go on.
The entries follow what the agent sees, and not what it has asked for. So an interface whose seal doesn't hold is served without one, and the raise drops nothing.

That also closes 3-T21 for named interfaces.

**The tests.** `BoundPortsTest.theTablesThemselvesShutOutWhateverTakesANamedInterfacesNumber`, and the three after it.

**The cost.** It needs format level 13. A named interface takes one more entry of table 0, one more lookup when a flow misses the cache, and one more reading of the fixtures when it is plugged in.
A machine whose interface is made anew while no agent runs is now cut off until one does, even if its id and number are the same. A machine that speaks LACP gets answers, and loses packets until the agent has seen that. The kernel audit, which has named interfaces, lost no packet with seals. A replacement was tried only in user space.

## Numbered ports

From level 14 a numbered port's interface is sealed too. Such a port had no entries of its own while its interface had its number, and now has those of a moved one.

The entries of level 13 could not be used as they were. They give the packet its port before they ask for the seal, and a packet without one then meets the entry that drops the port's number. But a numbered port's number may serve another port, as when two interfaces have swapped theirs.
So the packet now keeps its interface's number until it is judged, for named ports too. `hitless-answer-neighbours` reads the port from the new entry.

**The tests** are `anInterfaceThatIsReplacedUnderItsNameInOneTransactionIsShutOut` and `nobodyIsServedUnderANumberThatItsHolderHasLeftWhileTheAgentIsDown` in `BoundPortsTest`, which were expected to fail, and `aNumberedPortIsSealedOnlyAfterTheRaise`.

**The cost** is that of a named interface, for every virtual one: three entries of table 0, one of table 6 and one of table 7.

## What is left

A network card gets no seal, since the switch at its other end may speak LACP, and would take the answers for consent to a bond. A bond needs its members' liveness for its failover. Open vSwitch's own devices, such as patch ports, were not tried.
`BoundPortsTest.norUnderThatOfANetworkCard` shows that as a known bug. The seal is also only the absence of liveness, so a newcomer that is given passive LACP too is taken for the old interface.
