# A newcomer can follow a commit, but a match field takes nine files
<!-- topic: Testing -->

## The question

The aim was that a reader who has seen none of the code can follow a commit from the API to a switch, and add a match field by touching about five product files.
**The reader was a model**, not a person. It began with `README.md`, `ARCHITECTURE.md` and `CONTRIBUTING.md` at `3c5177ee`. It read the main classes of the path whole,
and followed the links between the others by their comments and by searching. It searches faster than a person does, so its time says nothing, and it ran no test.

## Following a commit

The idea and the twelve rules were enough to understand `Rollout` and `Fence` at first sight. The way between the classes was harder to find.

| what slowed the reader | mended in the documents by |
|---|---|
| The path went from `CallAdmission` straight to `RequestRouter`, gave the agent one sentence, and left out the way back | Naming the files in reading order, there and back |
| The chain of calls ends in `PendingCommits`, and nothing said that `Rollout.advance` drives the rest | Saying so at that step |
| It ends again at each effect, and the classes that carry effects out were not named | Naming `EffectExecutor` and `SwitchSession` |
| A call that stays on its controller still arrives as a peer's message | Saying so |
| The page said that `Rollout` looks up the request id. `TenantCalls` does | Correcting it |
| `Bystanders`, `Routes` and `Verdict` had been renamed, and each old name led to an unrelated class. `agent.pipeline.Layout` led nowhere | `UnaffectedEdges`, `PeerRoutes`, `ClusterHealth` and `PipelineLayout` |
| The table of modules had old packages, such as `log`, `reach`, `decider` and `rehearsal`, and mixed the test rig with the product | A table for each, with today's names |
| The classes were renamed and their variables were not: `desk` is a `CoreQueries`, `post` a `PeerMessenger` and `upkeep` a `DriftRepair` | A key in `CONTRIBUTING.md`, which is no real cure |

Details of ports, cables, drift and old disks that the manual already has are now links in a table.

## Adding `ipEcn`

The field has two bits, and is number 9 in OpenFlow. It was added in a scratch copy, which was not kept. `policy`, `protocol`, `openflow`, `network`, `ledger`, `controller`, `agent`
and the built-in switch then compiled. The command line, the other test modules and all tests were neither compiled nor run, so the field is not known to work.

| file | did `CONTRIBUTING.md` name it? |
|---|---|
| `policy.proto`, `MatchField`, `Field`, `RuleFlows`, `Headers` | Yes. It left out that the order of rows matters in both enums, and `Field.maskable` |
| The `Packet` of `network.trace` | Only as something that the compiler asks for |
| `Bits` | No. It has one free bit, so it needed a sixth word, in ten places |
| `Feature`, `CommitRequests` | Not in the recipe. Without them the field passes as one of the `WIDE_RULES` |

That is **nine product files**, and `Shapes` in the built-in switch. An option for `hitless trace` would add `PacketOptions`, and a new format level would add `FormatLevel`,
which makes eleven. Six is the least, for a field that fits in `Bits` and arrives before level 6 is released. So the aim of about five is missed.
The rows themselves were easy: nothing had to be written for parsing, printing, validation or storage.

One guess was wrong. A sixth word changes `Bits.hashCode`, which `CookiePages` puts into cookies, so it looked as if an upgrade would rewrite entries. But an entry is as right on one page as on another.

## What only a change of the code could mend, worst first

1. **A new field is not gated by default.** `MatchSpecs.isWide` treats every later field as level 6, so one that is added in a later release would be accepted while older controllers
   and agents still run. Each row of `MatchField` should carry its level, and `CommitRequests` should derive its refusal from the rows.
2. **`Bits` is full**, its words are spelled out in `Bits` and `Shapes`, and `Field` takes hand-written positions without checking them for overlap.
3. **Two steps can be forgotten and still compile.** `RuleFlows.WIDE_FIELDS` is a map where an exhaustive switch would do, and nothing ties `Headers` to `Field`.
4. **Variables keep the old names of their classes.** Renaming them would make the key in `CONTRIBUTING.md` unnecessary. `Controller` has both a `post` and a `reception`, and `Rollout` has
   `claims` that have nothing to do with the `claimants` of `Controller`.
5. **`Rollout.advance` and `decide` mix the protocol with alarms, timing and cancellations.** The flip is no step there at all: it happens inside `delivery.send()`.
6. **The `Packet` of `network.trace` is a record with a component for each field**, and carries ICMP's type and code as ports. A map from `MatchField` to value would need no edit for a new field.
7. **Comments lag behind the moves.** `agent/package-info.java` gives the old layout of packages, and that of `controller.core.switches` still claims the ledger and the other controllers.

## Mended since

Each row of `MatchField` now has its format level, so a new field is refused below it with no further edit. That takes two of the nine files away. `RuleFlowsTest` fails if a field has no
place in a flow entry. The two stale package comments are corrected.
