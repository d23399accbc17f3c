# A binding by name also names the interface's row
<!-- topic: Agents and switches -->

## The problem

A port was bound to an interface's `iface-id`, or else to its name. Hypervisors hand names such as `vnet0` out again.
A machine's interface was deleted, another was added with that name and no request for a number, and it got 5 of 5 of the tenant's packets.

## The options

All are reasoned.

| option | verdict |
|---|---|
| Bind to the row in Open vSwitch's database, and nothing else | Network managers make the bridge anew at each boot, and add a card again at each `ifup`. Every port would have to be bound by hand then |
| Take the same name with an `ofport_request` for the port's number as the same interface | The script that plugs in the next machine may well ask for the same number |
| Compare MAC addresses | systemd derives a tap's address from its name, so two machines can share that too |
| Rewrite the binding to "gone" when its interface goes | It misses what happens while the agent is down, and a rollback's last interface |
| **The row, with two exceptions** | Chosen |

## The choice

From format level 10 the agent stores `NAME/BRIDGE.ROW.HARDWARE` in place of the name (`Origin`), just as it already replaced a name by an `iface-id`.
So the last interface of a free port and the note of a port's tenants follow with no more code, and an operator who sets the plain name again has changed the value.

A namesake in another row counts as the same interface in two cases. It has the same universally administered address, or is a bond of such cards. Or the whole bridge is new and it asks for the port's number, which is what a lost database needs too.

A binding may also be a bare `iface-id`, unless an interface or a bond has that name. It used to need the prefix `iface-id:`, which no page named, and `switch show` called the interface gone.

## Where it meets other features

| it meets | what holds | test in `BoundPortsTest` |
|---|---|---|
| Going back to 0.6.0 | Nothing is rewritten before the raise | `theRaiseClosesNoPortAndNorDoesAnAutomaticRollbackAcrossIt` |
| An agent that is down | The next one finds the row changed | `aNewInterfaceWithTheOldOnesNameIsShutOutUntilItIsBoundByHand` |
| Rollbacks | The last interface has its row too | `norDoesARollbackServeIt` |
| Bonds | They have the row of their port | `norIsANewBondWithTheOldOnesNameServed` |

Two tests had deleted an interface and expected its namesake to be served. They now give it an `iface-id`.

## What is left

A row that is kept while the device behind it is replaced, as by `--may-exist add-port`, is the same interface to Open vSwitch and to the agent. So is the first namesake of an interface that was missing at the raise.
A machine without an `iface-id` whose interface is made anew at each start must be bound again each time.
