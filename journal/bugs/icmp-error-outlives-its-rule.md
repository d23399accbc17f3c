# An ICMP error about a denied connection still passes (3-T24)

**Found by** a model testing network files.

**How it shows.** After a deny of UDP to port 53, no reply passed, but 5 of 5 ICMP errors about that exchange did. Another tracked rule joined the two endpoints.

**The cause.** A rule sees only that an error is `related`, and the error's own header. So `GroupRules.passErrors` goes by the two sides, and not by the service.

**The first attempt.** We built a prototype in which rules have two more fields, for the connection's own protocol and port, and a file's errors are judged in the order of its rules.
On Open vSwitch with Linux hosts it let 0 of 5 errors pass after a rule's removal or a deny, where all 5 do now, and errors about an allowed exchange still passed. A file of 27 entries took 37.

**It failed in an upgrade.** Beside the built-in switch of 0.5.0, which goes on running, the tenant's next file after the raise was refused: "unsupported match field". The switches of earlier releases have no register left to carry the two values.
So it needs a second form of these entries for such switches, and `trace`, `adopt` and the checkers would have to know what an error quotes. That was not built.

Judging the error as the reply that it stands for isn't possible, since no action writes the IP protocol. Noting the version in the connection's mark would lose the errors that cross a flip.

## The fix

From level 10 rules have `connectionProto` and `connectionPort`, and `ErrorRules` gives each step of a file a rule for the errors of its connections, in the file's order. They lie above the steps themselves, so that a denial of ICMP stops no error of an allowed connection. A rule for ICMP's replies no longer matches errors, which had let `protocol: icmp` pass those of any connection.

For the built-in switch of 0.6.0 we weighed three ways:

| option | outcome |
|---|---|
| Refuse the raise beside it | An upgrade of a lab would have to restart its switches, and lose packets |
| A second form of a slice's entries | Takeovers, handovers and drift would all have to know it |
| **A stand-in on the wire** | Chosen. `ConnectionStandIn` stores the two values in an Ethernet source that no stamp has. The entry reads back as it was meant, and matches nothing, so that switch drops those errors until it is restarted |

`trace` takes the connection from its options. `adopt` compares a file with the old flows in the form of level 9, since no header says what an error quotes. The lab's workloads with groups hold the rules that the controller must compile, and so can't be judged across the raise.

**The tests** are in `IcmpErrorsTest`, on Open vSwitch.

## The first form emptied the flow cache

**Found by** `audit.kernel`: the neighbour's datagrams were reordered in every step with commits, 17 of them where 0.6.0 had none in a run beside it. Our first guess was the agent's new poll of connection counts, but a run without it failed alike.

**The cause.** The rules matched Open vSwitch's `ct_nw_proto`. It lies in the first stage of a lookup, beside the metadata, so it became part of the mask of every tenant's packets. The datapath keeps no such mask for an untracked packet,
so each revalidation found the cached flow too wide, and deleted it. On a bare bridge, one cached flow outlived an unrelated write beside an entry with `ct_state` or `ct_tp_dst`, and did not beside one with `ct_nw_proto`.

**The fix.** One fixture copies a related packet's protocol and port to registers (`TrackerFixtures.ADMITTING_AN_ERROR`), and rules match those. A first attempt copied only the protocol, but Open vSwitch then leaves `ct_tp_dst` out when it lists its entries. A second used `move`, which in user space does nothing for a packet that is only `related`, so the copy goes by the stack. Dropping the protocol from the rules would have let errors pass by any rule with the same port.

## The connection's address

At level 10 a rule looked at the error's own addresses. Any router behind a gateway may send an error, so a rule that named a prefix took errors from every source, and so about connections to every address.

| option | outcome |
|---|---|
| Look the groups up by the connection's address | It doubles a gateway's entries for groups, and a rule for ICMP from a router would see the wrong groups |
| Swap the error's source in a fixture, and swap it back on the way out | Blocks and the check of forged sources would see the wrong address, and rules in JSON would change their meaning |
| A first pass with the swapped source, in stages of its own | A rule without a stage matches in every stage, so it would send the swapped packet |
| A dry run that notes its verdict | It needs fixtures at both exits, and calls that return in the built-in switch |
| **A field, `connectionEnd`, which the error's rule matches in place of a group** | Chosen. The others were only worked out on paper |

From level 11, on a switch with a gateway, `ConnectionEnds` gives each rule that names prefixes one entry for each of them, in place of the one for any source. So a rule for one prefix takes no more than before. Denials get the same. On a switch without a gateway, no router can send, and the rule goes by its sides. Files that name no prefix compile as before.

The entries match Open vSwitch's `ct_nw_src` and its three siblings directly. Unlike `ct_nw_proto`, they lie in the third stage of a lookup, which only a related packet reaches. For earlier built-in switches the error's own source stands in.

A drain keeps the form that it finds, and the alarm about outdated policies names the tenants with the old one. Both tell the forms apart by compiling the file.

## Forged errors

At level 11 a rule that names endpoints goes by the error's source. So a machine that it allows can make up an error about a third party's connection with the same protocol and port, if it guesses the other port. So can a machine on the same switch as a gateway, about a connection that a rule for a prefix allows. OpenFlow can't compare two fields.

**A first cure worked, and cost too much.** On an edge without a gateway, each error rule of an allowing step became one rule for each machine of its side, which matches that machine's port and `connectionEnd`.
On Open vSwitch the forged error was then dropped, and the other nine cases of `IcmpErrorsTest` passed. But its entries are the product of machines and ports, which the stages exist to avoid. These are the entries of the table of rules, on all switches, for two groups:

| machines | edges | tracked ports | now | with the cure |
|---|---|---|---|---|
| 12 | 4 | 3 | 208 | 220 |
| 60 | 4 | 5 | 768 | 1,028 |
| 200 | 10 | 10 | 5,070 | 6,870 |
| 1,000 | 50 | 20 | 107,350 | 125,350 |

So a file that fits today could be refused for a full table. It also lacks edges with a gateway, and the drain and the alarm don't know its form. It was taken out again, and is in the commit "Try error rules for each machine".

Two more were only reasoned: a stage that checks each machine's errors, at two entries for each machine, and fixtures that compare the two addresses bit by bit, in 320 entries and with a new field for rules.

**The fix,** from level 12, takes no entry of a tenant's. The table of attachments already knows which addresses each machine may use. So `ErrorFixtures` has a related error visit that table with its connection's end in place of its source, and then puts the source back.
If no attachment admitted it, the tracker's verdict is cleared, and the rules see an ordinary packet of ICMP. It takes twelve fixtures in place of two, and covers machines beside a gateway too.

- Dropping the error on a miss would have saved four fixtures, but lost errors that a rule for ICMP allows.
- If the tenant ceases to be tracked between the lookup and the visit, its attachment leads straight to the stamps. One fixture there ends the visit, or the packet would be sent twice. No test meets that race.
- On the user-space datapath fragments come back from the tracker another way, so a forger had only to fragment its error. An error in fragments is now never related there.
- It changes what `related` means in JSON, for a machine that reports on connections whose addresses it may not use. The changelog has the step.
- The built-in switch lacks the actions, and still believes any error.

Four tests of `IcmpErrorsTest` failed without it: for either side, in IPv6, and in fragments.

## Gateways

**A gateway's attachment admits the machines within its prefix too,** since only the rules leave those out. So a host behind `0.0.0.0/0` still forged an error about a connection between two of the tenant's machines, under a rule that names the gateway. A model that had not written the fix found that with Linux hosts.
And a side of over 256 prefixes kept the rule of level 10, since its entries would multiply with the rule's ports.

| option | outcome |
|---|---|
| Let the visit go on through the first stage of the rules | The stage's register holds the visit's mark, and a rule's verdict can't be brought back |
| Keep the gateway's port in the connection's mark | A delivery doesn't know which end it serves, and connections from before the raise have no such mark |
| One rule that drops for each machine | It shares no prefixes, so 3,000 machines take 6,000 entries |
| **Twins of the port's lookup of sources, which match `connectionEnd`** | Chosen. The others were only worked out on paper |

`ForgedErrors` gives each entry that stops a gateway from sending as an inner endpoint two twins, one for each side of a connection. Where a side has over 256 prefixes, every entry of that lookup gets a twin for that side, so an error has the groups of its connection's end, and the rule goes by its groups.
The twins follow from the lookup alone, so an edit, and a removal that spares entries, keep them right.

**The first version had no format level** (`7ec63f97c`), since it uses no new field. That was wrong, and it was taken back. An agent of 0.9.0 writes another flow for fragments beside those rules, a drain by 0.9.0 compiled the weaker form, and an edit before the raise gave only its own machine twins, after which the search for outdated policies passed the tenant over.

From level 14, `RuleForm` takes the level to files, edits and rollbacks.

- The first edit after the raise compiles the whole file, so a tenant has all its twins or none.
- A policy without twins is outdated if its file compiles to some. That also recognises the older form of a side with over 256 prefixes, which no look at the rules alone can.
- Three changes must do without new entries, and keep the older form of a tenant that has it: a removal on a full table, a removal beside a change in JSON, and an automatic rollback.

A second reader found that any rule in JSON with `inPort`, a stage and `related` passed for a twin. A removal that spares entries could drop it, and an agent wrote another entry for fragments than 0.10.0 does. A twin is now known by its priority and its form too (`FragmentFlowsTest`). Only an exact copy of one, beside a file's rules, still passes for it.

**The tests** are `aGatewayCannotForgeAnErrorAboutAMachineWithinItsPrefix`, `norAboutAClientWithinIt` and `aRuleForHundredsOfOtherPrefixesLetsNoErrorPass` in `IcmpErrorsTest`, `ConnectionEndsTest`, and two in `TakingAwayTest` that cross the raise.

**The cost** is two more entries on a gateway's switch for each prefix of endpoints within the gateway, if that switch has a tracked rule. A file that nearly filled that switch can be refused. The lab's workloads with groups can't be judged across the raise.

## What is left

The built-in switch has no visit, so there a machine can still forge an error about another's connection.
