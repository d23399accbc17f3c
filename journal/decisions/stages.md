# Security groups are stages of the rule table, not conjunctive matches
<!-- topic: Agents and switches -->

## The problem

The compiler made a rule for each pair of endpoints and each port. 150 clients, 150 servers and three ports needed 90,001 entries on one switch. Prefixes, ranges, ICMP types and SCTP's ports
could not be written at all. Entries had to grow with members plus rules, and a packet still had to meet exactly one version.

## The options

[The plan](pipeline-plan.md) said conjunctive matches. Only the last option was built. The others were reasoned.

| option | verdict |
|---|---|
| Conjunctive matches | A conjunction ends in one action, but ours depends on the destination, so it needs a second lookup anyway. A member's entry lists every rule that it is in, so one more rule rewrites all members. Those entries are no rules, so digests, reading back and table space would each need a second kind of entry |
| A class for the source at its edge, and the decision at the destination's | The tag has no bits left, and denied packets would cross the fabric |
| A number for each combination of groups, and the old rules for each pair of numbers | Tiers, zones and teams that cut across each other give nearly every machine a number of its own, which is the product again |
| **A bit for each group, in registers, and several lookups in the same table** | Chosen |

A rule may put the packet in groups, and have it looked up again at a later stage. It is still one flow entry, with the generation's bits like any other, and the metadata doesn't change between stages.
So the ledger, the rollout, digests, staged writes and repairs needed no change. A stage can only rise, so nothing loops. The compiler uses four: the source's groups, the destination's,
the file's rules in their order, and the way on.

## Keeping changes small

- A set's bit is a hash of how it is written, so it doesn't depend on its members, and seldom on other sets.
- Rules in a row with the same outcome share a priority, counted from the end. A new rule about known groups is then one entry on each edge, if it goes on top or beside its like. A deny amid allows renumbers the rules above it.
- A lone endpoint or prefix is matched by its address, and takes no bit.
- Two halves of a prefix with the same groups become one entry.

Small files of the old form keep their rules. 3,000 random ones gave the same 102,598 rules as `6f7b23b2`. Beyond 500 pairs and ports they get stages too, since the file that began this used only patterns.

## A wrong guess: 31 groups would do

The first version (`a03e120b`) had one register for each side, and took a longer file in several rounds. Every test passed, since none had more than 21 groups in its rules.
The first input that we had not tuned to had 1,000 endpoints, 40 groups and 100 rules. Its rules named groups in no order, so it took several rounds, and each had an entry for every member.

| groups for each side | entries on a leaf | in all | one more machine | dry run over HTTP |
|---|---|---|---|---|
| 31 | 7,200 | 183,697 | 164 | 1.4 to 1.8 s |
| 128 | 3,400 | 85,356 | 56 | 0.9 to 1.5 s |

Rounds remain for files with more than 127 sets. The registers are words of `Bits` that only entries which name them have, so a row of the built-in switch is no larger.

## Time

`CompilerBenchmark`: CPU milliseconds of one warm thread, for 100 rules over a fabric of 2,400 switches with explicit paths, on a busy machine.

| endpoints; their leaves | entries | reading | compiling, at first | now | checking |
|---|---|---|---|---|---|
| 10; 3 | 258 | 4 | 75 | 5 | 2 |
| 1,000; 25 | 130,645 | 39 | 516 | 148 | 102 |
| 1,000; 200 | 810,636 | 35 | 8,155 | 1,397 | 773 |
| 1,000; 1,000 | refused | 450, cold | 51,271 | 218 | |

The gain came from searching over numbered switches, and from laying a path only until it meets another. They were not timed apart, but the first row has almost only the former.
An edge needs two entries for each endpoint that it reaches, so a tenant that is spread thinly still has a product: leaves times endpoints. It misses the second at 200 leaves.
With `towards`, which files now use, the two middle rows have 70,251 and 474,427 entries, and take 0.24 and 1.1 s in all.

Through a real controller, with those 1,000 endpoints on 25 leaves, at a load average of 90 on 32 cores:

| | HTTP | command line |
|---|---|---|
| Plan of 6 endpoints | 0.08 to 0.12 s, and 0.5 s the first time | 1.8 s |
| Plan of the new tenant, which lists every rule: 9 MB | 0.9 to 1.5 s | 6.3 s |
| Plan of one more machine | 0.5 to 0.8 s | 2.8 s |
| Applying that | | 2.6 s, of which 0.7 s in the cluster |

So only the API plans in about a second. The command line spends 1.5 s of CPU before it has asked anything, and 3 s more on reading and printing so many rules.
Since then a plan leaves out a difference of over 1,000 entries. At a load average of 170 the new tenant then took 2.5 to 2.7 s from the fourth call on, and 5.8 s at the first. With `--all` it took 5.1 s, and `hitless status` 1.2 s. That still misses the second.
Replies became stateful between the two rows of the first table, so its gain is not wholly that of the groups.

## How it is checked

`AgreementTest` draws files, and policies with every field. The checker's model, `trace`, the built-in switch and `ofproto/trace` must meet the same rules, and deliver what a plain reading of the file says.
The switches hold a second version meanwhile. It found no difference. An older test did find one bug: a shortcut in `Match.and` let a port stand beside its range.

The `groups` workload at scale 0.01 (seed 11, 60 s) kept every promise, with 300 files among 1,500 commits, 239,554 probes and all four faults. Its times mean nothing: on eight shared cores the faults overlapped, and the p99 was 16 s.

On Open vSwitch (scale 0.001, seed 12, 90 s) it first **failed** to load. The 128 groups had made a rule's groups a list of numbers, the first in any request, and the gRPC reader refused it as an unknown field.
Every test had sent files or JSON. With that mended it kept every promise, with 225 files and 253,990 probes.

A first fragment of SCTP can be 8 bytes, which is less than its header, and then reads as port 0. From level 6 table 0 drops it, as it does for TCP and UDP.
At first every switch got that entry. The built-in switch of the release before refused it, so after the raise every survey was declined, and `EarlierDataIT` hung. Now only Open vSwitch gets it, and the built-in switch drops such a fragment by itself.

With `towards`, tracked replies, DHCP and IPv6 in its files (scale 0.001, seed 1, 30 s, built-in switches) it kept every promise, with 75 files and 61,019 probes.
A first run was stopped after 200 s while it still replaced agents, beside another lab on three cores.

`hitless demo` twice ended **without a verdict** on three shared cores, where the build before IPv6 passed once. The lab's threads that read the switches' feeds also recorded each trace, got 7% of a core, and fell over 10 s behind.
With the recording left to the history's writers, the same demo passed in one run.
