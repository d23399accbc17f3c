# An edit compiles a sample, and stores a splice
<!-- topic: For operators -->

## The problem

A compute service had no call for one machine. Twenty callers that added 200 machines by rewriting the file took 40 s and met 3,589 conflicts. Without `baseVersion`, 13 machines remained. A file of 10,000 machines was refused for its size.

## What is compiled

The options were reasoned, and only the chosen one was built.

| option | verdict |
|---|---|
| Compile the whole file for each edit | It stays as the fallback. It takes 0.3 s for 1,000 machines on 20 leaves, and 4 s for 10,000 |
| Compile once for all edits that wait | The versions between would lack their machines, and a taken port or a token's bound could not be laid at one edit's door without a search. The planner may also end a wave at any step |
| A second compiler that keeps its tables up to date | Every rule would be written twice, and the first changes often |
| **The same compiler, on a sample, with and without the edit** | Chosen |

Machines that no rule tells apart are of one *kind*. The sample has one of each kind, the edited machines' neighbours by port and by address, and the few that rules may depend on alone. The rest compile to the same entries before and after, so the difference is exact.
Edges with the same kinds get the same edit, which is worked out once. An edge that gains or loses a kind is compiled whole, but alone.

`RandomEditsTest` compares each result with the whole compiler's. It found one wrong guess: a gateway and a machine inside its prefix passed for one kind.

## What is stored

A step with the whole file would have been 1.3 MB for each boot in the largest tenant. The items could have been keys of the ledger, but the file would have lost its comments, and every reader of a source would have changed.
So a step holds the splices of its text, and the text is stored whole again once that costs 2 KB for each edit since. The ledger knows no YAML. Sources whose steps are trimmed are kept until a later whole one is trimmed too.

## Where the time went

My guess was that compiling would dominate. In the first profile of a lab, with 20 leaves, the compiler had 3% of the samples. The rest was code that read a whole slice for each step or each live version.
These are shares of that profile and of later ones, on a crowded machine. The changes were not timed one by one.

| cause | share | change |
|---|---|---|
| Agents decoded every attachment of up to 32 generations at each write | 42% of their samples | A slice with many attachments keeps them decoded, and attachments that both stamps admit alike are skipped |
| Agents looked each varying entry up in each later generation | 25% | One difference for each pair of generations |
| The ledger counted attachments' entries again and again | 55% of the deciding thread | A large slice passes its counts on to the next |
| A slice's flow entries were made afresh | 46% of the workers | So are those |
| Each replica applied a wave's steps one by one | then 31% of the deciding thread | The steps are added up first |
| The longest path was searched from each switch to each machine | 2.4 s for each version of 10,000 machines | A policy whose packets take one trip through the underlay is not searched |

`EditBenchmark` gave these processor times for one controller and 20 leaves, before the last change of the table. The machine was crowded, so they are upper bounds.

| case | waves | workers | deciding thread |
|---|---|---|---|
| Twenty callers add 1,000 machines | 50 | 4.4 s, of which a fifth searched paths | 1.7 s |
| The first edit of a file of 1,000 | 1 | 104 ms | 53 ms |
| The first edit of a file of 10,000, which reads the file | 1 | 933 ms | 250 ms |

## On a quiet machine: single joins meet their musts, and the burst doesn't

`scripts/measure-edits` ran on 32 cores, three times for each commit in turn, with three bursts in a run. The first run of the earlier commit, `1c535f9c7`, ended at the time limit without a result.
The later commit takes work off the deciding thread: it no longer reads and digests a version for its warnings, and makes no labels or sizes that nobody asks for. These changes were timed only together.

| case | must | before | after |
|---|---|---|---|
| Twenty callers add 1,000 machines | 5 s | 9.5 to 15.5 s | **10.2 to 16.5 s: missed, and no gain** |
| A machine joins 1,000, median | 250 ms | 98 to 115 ms | 61 to 69 ms |
| The same, first edit of the file | | 129 and 237 ms | 124, 249 and, while the host took CPU away, 328 ms |
| A machine joins 10,000, median | 1 s | 310 ms | 231 to 283 ms |
| The same, first edit of the file | | 790 ms | 745 to 823 ms |

The burst runs as about 100 waves of ten. A call spends 36 to 80 ms behind the tenant's earlier edits, 55 to 96 ms while its group is compiled, and 105 to 120 ms in the wave's four phases.
An edit costs a worker about 4.4 ms, and a tenant's edits are compiled one after another, so compiling alone nearly fills the 5 s. A third of that is the sample, a fifth reading the excerpt, and a quarter copying slices.
Compiling the next group during the wave would give about 7 s by this arithmetic, and was not built. The must needs that and a cheaper edit: each commit still copies, digests and stores every slice that it changes whole.

## Interfaces

The agent's stored bindings have notes, disputes and releases, all because a number doesn't say which interface was meant. An attachment that names its id needs none of them, so its binding is read from the tables and never stored.

A worker can't see which ports other tenants have. The port therefore follows from a hash of the id, with eight tries, and a draft that hits a taken one is made again. The ledger finds a rival for an id by looking at those eight ports, and needs no index.
With a port that the owner picks freely, two tenants could have named one interface.

## Which assumptions it makes false

| assumption | now | test |
|---|---|---|
| Any commit ends a confirm window, and the unconfirmed version is the latest | A boot passes, and the history keeps all steps since | `MachinesTest` |
| A rollback is an old policy | It is compiled, if endpoints have been edited since | `MachinesTest` |
| A file is the whole policy, apart from blocks | It keeps the items of edits | `MachinesTest`, `EditsTest` |
| Replies are tracked by default if any endpoint has `groups` | A boot could have changed every rule, so the edit writes the default down | `EditsTest` |
| A name in a rule exists | `absent` lists those that have left | `EditsTest` |
| A step has its source, and a file goes with its version | Splices, and kept files | `MachinesTest` |
| A port that is not at its number has moved | Not one that names its interface | `BootingHostsIT` |

Two guesses were wrong, and a second reader found both. A rollback first told edits by the comments in the text, which missed an edit that repeated what a file said, and a removal that a file had followed. Each step now names the endpoints of its edit.
And a `baseVersion` first counted as knowing of the edits, so a program that sent a file of rules with its base removed every machine.

## What is left

- The burst misses its must, as above, and [still does with drafts made ahead](edits-ahead.md).
- `cloud` still sends its machines as rules in JSON. The workload `boots` sends edits, but a tenant's edits there concern one machine, and they are a fifth of the commits.
  The commit `83b8674d` has a `cloud` that sends edits. It is not in the product, since it ran worse in both small runs, each on three saturated cores. At 48 switches it dropped 146 probes against none, and the bystanders' median was 1,846 ms against 161.
  At 24 switches it dropped 180 against 9, and the median was 1,325 ms against 385. The drops were at closed links, a few seconds after the leader's pause, as rebooted leaves returned. [A later run](../runs/cloud-with-edits.md) points to a late refill.
- The simulation's trial `EDITS`, one seed in 40, sends edits through faults and a restore, and sends them again. Its judge of the tables only counts an attachment's address flows, so a wrong source address or subnet there shows only if a probe meets it.
- A tenant with blocks, with `paths` or with an open confirm window is compiled whole for each edit.
- An edit is refused while its tenant has changes in JSON other than blocks, even if it only removes a machine.
- A file may keep a machine that is already outside its subnets, with a warning, since files of earlier releases may. A new one is refused from level 11.
- A rollback that has to be compiled gives a returning interface the first of its ports, and is refused if another tenant has taken that.
