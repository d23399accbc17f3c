# A new machine inherited the connections of its address's last holder (Y10)

**Found by** a tester, who tried a public report about another controller on Neutron and Open vSwitch.

**How it showed.** A machine talked to a server from its ports 11211 and 22, and was deleted. The next machine with its address allowed nothing in, and got 10 of 10 datagrams and 10 of 10 SYNs from the server at those ports.

**The cause.** Nothing made an edge forget the connections of an address that had changed hands. And the tracker calls any segment in the other direction a reply, even a SYN without ACK.

**The fix,** from level 13, has two parts.

- [Every edge forgets an address's connections](../decisions/connections-of-a-new-holder.md) when it flips to a version in which that address has a new holder.
- A fixture clears the state of an opening that the tracker calls a reply, so the rules judge it as a request. Three more turn its connection round if it is allowed. A rule in the compiler would have missed the files that are applied already, and rules in JSON.

**The tests** are `NewHoldersTest`, on Open vSwitch, `AddressTakingsTest` and `BuiltInFlushTest`. `itLearnsNothingFromTheLastHolderWhoseEdgeIsLate` in `ConnectionOpenersTest` is expected to fail.

**The cost** is in the decision. The ledger's tenant and the agent's write each have a new field.
