# Rules get a second section, and a range is split before it reaches a switch
<!-- topic: Agents and switches -->

## The problem

A stored rule is three words, and all 192 bits were used. The last field, `opensConnection`, had been squeezed in as IP protocol 256. It touched 43 files,
and none of the three judges ever learnt it: the checker skipped the field, and would have judged such a rule as if it matched every TCP segment.
Port ranges, ICMP types, IPv6, connection state and `towards` had nowhere to go. Today's rules must keep their bytes, because their digests are compared
with what 2,400 switches hold, and an upgrade may rewrite no rule.

## Where the extra words go

| option | verdict |
|---|---|
| Widen every rule to five or more words | 16 bytes more for each of 40 million rules, and every digest changes |
| A second sorted list of wide rules beside the first | Every operation on a slice exists twice, and reading by priority has to merge the two. Reasoned, not built |
| A wider stride for slices that have any wide rule | Edits between slices of two strides need conversions everywhere. Reasoned, not built |
| **Every entry keeps its three words, and may have an extension in a parallel array** | Chosen |

The three words of a wide rule are the same rule without its wide conditions. So they match every packet that it does, and more. All that reads only those words
stays right without a change: the order by priority, the runs that the ambiguity check skips, the ports that a slice sends to, and the search for affected edges.
Only two places needed exactness. The ambiguity check unpacks a pair that seems to clash, and the longest path doesn't let a wide rule cover anything.

In bytes the extensions follow the entries as a second section, which is absent if there are none. `WideRulesTest` holds the bytes and the digest that `5b814263` gives.

## One rule, several flow entries

OpenFlow matches a port by value and mask, so 1024-65535 is six entries, and two ranges can be 900. The design that we started from gave each rule a `flowCount()`
and let the agent write several entries for it. That fails twice. Two rules of one priority and action may overlap, so 1-3 and 2-4 both need the entry for 2-3, and a
switch holds it once. And a new agent must read its rules back from the entries, but 1-1 and 2-3 look exactly like 1-3.

| option | verdict |
|---|---|
| Split a range into several stored rules when it is put | A read shows other rules than were written, and deleting one range deletes a block that another needs |
| Label each entry with its rule's range, in the cookie | Two ranges need 32 bits beyond the entry's own, and 26 are free. A shared entry would need two labels |
| Refuse overlapping ranges of one priority | `ports: [22, 1-1000]` is a reasonable thing to write |
| **Keep ranges in the ledger, and give switches `Slice.asFlows()`** | Chosen |

The ledger holds what the operator wrote. A live slice, which is what digests, table space and writes are made from, holds one rule for each flow entry. It is a set, so a
shared block is there once and stays while any rule needs it. The agent never sees a range that isn't one block, and table space is counted in real entries with no further code.
The same step can later turn sets of addresses into conjunctive matches.

## What it costs

Best CPU time of one thread over hundreds of repeats, in three alternating processes each, on a busy machine. No rule here is wide.

| µs | `5b814263` | now |
|---|---|---|
| Reading 5,000 rules from the API's form | 605; 624; 610 | 665; 670; 678 |
| One rule into a slice of 500,000 | 931; 858; 1,137 | 1,091; 904; 873 |
| The difference of two such slices | 848; 991; 1,050 | 916; 939; 1,209 |
| Unpacking 5,000 rules | 103; 131; 89 | 115; 114; 104 |

Only the first is beyond the noise: 12 ns a rule, to ask four more fields by their descriptors. A slice has one more reference, which is an estimated 3% of a controller's
ledger. No message, append or sync is added.

A slice with ranges is split again for each version that changes it: 0.2 ms for 600 entries, and 41 to 53 ms for 96,000. That runs on every controller's deciding thread, so a
tenant may have 100,000 such entries on a switch, and the owner sends such a change to a worker. Splitting only the edit would need a count for each shared block. Build that if
real tenants come near the limit.

## Adding a field

`icmpType` took six product files: a row each in `policy.proto`, `MatchField`, `Field` and `RuleFlows`, a few lines in `Headers`, and a line in the `Packet` that `trace` follows. Parsing, printing,
checking, storing and overlap follow from the row. The simulation doesn't compile until it has given the field a value and a place, and `KnownFieldsTest` fails until the checker
reads it. A condition is an interval of 64 bits, so an IPv6 prefix is two of them.

The nine packed fields stay spelled out in `MatchSpecs` and `RuleFlows`. Their layout can never change, and every rule of a load passes through there.

## What is left

- `Bits` has one free bit. ICMP's type and code share the ports' bits, as they do in Open vSwitch. IPv6 and connection state need more words there, which the built-in switch pays for in every entry.
- While Open vSwitch is not in the fragment mode `nx-match`, a first fragment of ICMP reads as type 0. The guard that drops first fragments of TCP and UDP without ports can't cover it, since
  an echo reply has type 0. That mode is lost only by a restart, when the tables forward nothing, or by a foreign write.
- An extension's value words, for actions and attachments, are stored, compared and tested, but no entry has any yet.

## The first run on real processes

A workload of three tenants whose ranges, ICMP types and openings come and go, with an upgrade of the agents and a killed leader, passed on the built-in switch with 33,055 probes.
On Open vSwitch it **failed**, with 26 of 33,964 probes dropped just after flips. Its overlapping filters give cached flows many different masks, which no standard workload does.
[The cause](no-purge.md) was in Open vSwitch's user-space datapath before 3.1.3.

The first planted bug for ranges, which counted a range as one entry in `TableUsage`, was never caught. We had guessed that the ledger's sums pass through that line, but they are taken
from live slices, which are split already. The bug that replaced it loses a range's last port.
