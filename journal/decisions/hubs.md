# Hubs
<!-- topic: Agents and switches -->

## The problem

Every agent had a stream to every controller. So a controller held a file for each switch, spent about 90 µs of CPU a second on each one's signs of life, and shook hands with all of them when it returned.
A process may open 20,000 files, so agents were turned away from about 18,500 on.

All figures below are of single runs on four cores of a machine whose load average was between 50 and 190. Counts and CPU times can be compared. Elapsed times are several times what a quiet machine would give.

## What was built

A hub joins *channels*. An agent has one stream to each hub of its hall, and one channel to each controller, through either hub. A channel carries the very conversation that a direct stream does, as bytes that the hub doesn't read.
Only signs of life and challenges end at the hub. So the cores of controller and agent needed no new state, and revocations, receipts, marks and rule 8 work end to end as before.

The hub dials the controllers with the agent's own `ControllerConnections`. That gave it the list of members, relays around a partial cut, and the rule that a second controller must vouch, for no new code. The agent dials its hubs with the same class.

| choice | options | why |
|---|---|---|
| Who moves a channel | The hub, keeping it open; the agent, by ending it and opening another | A channel that outlives its path needs numbering and repeats, and a repeat is what rule 11 forbids. An end costs a hello and a read of the ledger |
| When it moves | After a time-out on the agent's clock; when the other hub is 1.25 s fresher | A stalled agent finds both hubs late, and must blame neither |
| How it learns of hubs | From the ledger, through a controller; from its options | Above 18,500 switches an agent can't reach a controller to ask. Replacing agents is routine, and loses nothing |
| Whose word makes a hall | The agent's signature of its hub; a list in the hub's certificate; the fabric | The first costs a returning controller 24,000 checks of 2 ms, and the second a new certificate for each new switch. The price is that a restore from before the halls hears nobody through a hub |
| Sharing the stream | In the order of sending; channels in turn, 16 KiB each | A write of 16 MiB would hold up every small commit of the hall |

## A stolen hub

An agent obeys a hub only while the other hub or a controller vouches for it. The first plan was to pass the list of revoked certificates down, as controllers do. That is up to 180 KB for each of 2,400 agents at each change, from a process that forgets it
when it restarts. Instead the controllers tell a hub which certificates of its hall's hubs are *not* revoked, which is two numbers.

With one hub down, each agent needs a controller's signature every 3 s. That would be 800 signatures and reads of the ledger a second for one hall. The hub gathers the nonces of 100 ms, and a controller signs their SHA-256.
A digest cut to the nonce's 64 bits would have needed no new field, but a thief who has collected signatures could then search for a matching list.

Checking that signature was dearer than guessed. With one hub down, a lab's process of 600 agents went from 0.15 cores to 0.59. Agents of one process now share the check, and it took 0.29.

## What a controller pays

`HubBenchmark` runs three real controllers on the generator's fabric, with its links and no tenants. Its hubs have real streams and imaginary agents. The controllers' rehearsal of commits is at its shortest.

| one controller | 2,400 switches | 24,000 |
|---|---|---|
| Open files | 231 | 252 |
| CPU at rest, in cores | 0.16 | 0.14 |
| Of that, the deciding thread and the timer | 0.022 | 0.028 |
| A hub dies: the deciding thread's CPU | 0.35 s | 0.41 s |
| From its start until it votes | 3.5 s | 5.4 s |
| From then until it is ready and reaches every switch | 3.8 s | 9.0 s |
| CPU of those two steps | 19 s | 43 s |
| Until the last survey after that | 1.7 s | 12.1 s |

A real hub with 1,200 idle agents had 1,345 files, 310 MB and 0.08 cores.

In a profile of that return, 62% of the deciding thread built surveys, and it surveyed every switch twice: at the hello, and again when it got shards. The table is from before these two changes.

| change | gain by itself |
|---|---|
| A switch's name is hashed once, and not for every link of every survey; bindings are in a hash map | Building the surveys fell from 435 samples to 283, and to 197 in a later run |
| An agent that comes through a hub with its settings is surveyed in turn, or with its first order. A controller without shards puts that off for up to 15 s | The burst of surveys at the hellos is gone from the profile, and `HubsTest` counts none before the shards. The return's time was not measured again |

The first version of the second change put surveys off only until the last hello. The shards came 15 s after joining in that run, so the round was wasted as before.

## Summaries were not built

The plan had a returning controller take one sum of digests for each shard from each hub, open channels only on first use, and announce an epoch in one message. None of that exists, for these reasons.

- At 200 commits a second some write of nearly every shard is on its way, so nearly every sum would differ, and the controller would look at single switches anyway. This is reasoned, and was not measured.
- A summary that stands for hellos must be as fresh as they are, for rule 8 and for marks. The hub would have to ask all its agents, and would then be deciding what the controller hears.
- If 24,000 agents were told an epoch at once, their answers would take the deciding thread for a second or two in one burst, ahead of commits. Paced, they share messages all the same: 22,400 surveys took 5,400.
- The hellos are about a third of the deciding thread's work in a return, and so a few percent of the process's. The JIT, the collector and loading the fabric are most of the rest.

## The extra hop

One lab had a hall behind hubs and a hall without, and commits to three switches went to each in turn. The load average was above 110, so every wake-up of a thread waited, and a small commit took far longer than on a quiet machine.

| switches | p10, with hubs and without | p50, with hubs and without |
|---|---|---|
| 2,400 | 48.2 and 45.9 ms | 63.0 and 57.9 ms |
| 600, in four samples | 57.5 and 53.0; 30.0 and 28.5; 35.7 and 29.8; 30.5 and 27.4 ms | 85.6 and 82.4; 48.4 and 42.6; 56.2 and 51.2; 48.4 and 44.3 ms |

So hubs added 4 to 14% at the median. **That doesn't show that they add at most 2 ms,** which needs a quiet machine. A commit makes two round trips, and in each direction a hub adds a socket and a hand-over between two threads.

With 300 switches in the hall, the slowest commit across the death of a hub took 1.3 and 1.5 s. With 1,200 it took 4.8 s, and 4.6 s in a lab that had only just started. Whether that is more than the crowded machine is not known.
In a run of 24 switches with every fault of hubs, two moves of a hall and the leader's death, none of 2,200 commits was refused and none of 333,442 probes was lost.

Measured again on four cores that ran nothing else, with 480 switches and six samples of 400 commits for each hall, **hubs added 0.5 to 1.8 ms at the median**, which was 20 to 24 ms, and 0.2 to 1.6 ms at p10. The next section has 2,400.

## A release day at 2,400 switches, with hubs and without

The question for a machine of its own was whether the manual should advise hubs at this size too.
`release --scale 1 --tenant-share 0.2 --seed 80101` ran once each way on `ba3cc662`, with hubs first, on one virtual machine of 32 cores. That is 8 million rules. Both runs kept every promise.

| ms, unless it says otherwise | `--hubs 2` | none |
|---|---|---|
| p50; p99; slowest | 20.1; 148; 583 | 20.4; 159; 1,069 |
| The median of `small`; of its floor | 19.4; 15.3 | 19.4; 13.6 |
| The median of `wide` | 98 | 105 |
| The p99 in the controllers' upgrade; in the agents'; from the leader's kill until it is back | 168; 130; 509 | 91; 151; 875 |
| The controllers' upgrade; the agents', in s | 60; 84 | 60; 98 |
| Cores at work | 15.2 | 16.3 |

Single runs can't tell the two apart. A small commit was no slower with hubs, though its floor was 1.7 ms higher. So the manual still advises them only above 4,800 switches, since they are two more processes to run. **`cloud` has not been run with hubs.**

## The death of a hub

The 4.8 s came back in a hall of 1,200 switches on four cores. The first death delayed a commit by 5.8 s, and the second, of the hub that now carried every channel, by 10 s. There were two causes.

- **The lab's cores were full.** 1,200 agents each said three hellos, took three surveys and checked a signature, with code that was then compiled. Every phase was slow, even a write to the ledger, at 0.6 s. Real agents do that on their own machines.
- **Shards moved, four times.** Each controller lost another share of its channels, and got them back at its own pace. Two of them then "reached under half of the switches that another does", and commits waited 6 s for an owner.
  A switch whose channel has ended now counts as up for 10 s in that comparison (`MovingChannels`). A controller that is really cut from the hubs is reached through another one meanwhile.

We had guessed at the 5 s lease of the remaining hub. A profile showed the signatures at a tenth of the agents' work.

A hub's signs of life were also late when it was busy. Its timer had a fixed delay between 40 parts, so the lateness of each added up, and agents move when one hub is 1.25 s behind the other. `PartPace` makes up for it. That was found by reading, and its gain by itself was not measured.

## What the lab costs at rest

An idle switch with 30 links and its agent cost 0.7 to 0.9 ms of CPU a second, which is 17 to 22 cores for 24,000. Most of it is the links' questions, each of which crosses two sockets.
The built-in switch now lets the answers to one round share a write (`HeldPacketIns`). We had expected a quarter of the cost to go. It was a tenth at best, so **24,000 switches still don't fit on one machine** beside a workload.

| the threads that serve switches and agents, before and after | cores | wake-ups a second |
|---|---|---|
| 720 switches in ten processes, two samples each | 0.60 and 0.65; 0.55 and 0.57 | 8,500 and 8,000; 6,500 and 6,400 |
| 480 switches in four processes | 0.34; 0.34 | 6,600; 3,100 |

Putting each pod in one process would keep three fifths of the questions off the sockets. It was not built, since probes would then skip those sockets too, and runs could no longer be compared with earlier ones.

## Where hubs meet the rest

| assumption that hubs make false | what holds now | tested by |
|---|---|---|
| A stream's end means that the agent or its path has failed | A hall's streams can end at once while all its switches work. They are mute, and none is isolated | `HubTrial`, with both hubs gone for 20 s; `HubsIT`; `HubsMeetOthersTest`, beside a cut cable and in the hold of an unproven start |
| An order can wait only in a socket | It can wait in a paused hub, and is dropped or fenced | The planted bugs `hub-*`, caught at seeds 9 to 214 |
| The certificate of a connection names the switch | The hub names it, and is believed for its hall only. An agent's revocation ends its channels | `HubsTest`, `HubsIT` |
| An agent sees its controller's certificate | The hub offers the serial number, and the agent refuses one that it knows to be revoked | `StolenHubTest` |
| Controllers that reach different numbers of switches differ in health | Not while a hall moves between its hubs | `HubsTest` |
| A hello is examined just before its survey | The survey may come much later. The read of rule 8 and the check of the mark don't wait for it | `HubsMeetOthersTest` |
| A revocation is outwaited in 6.5 s | It takes up to 9 s once the fabric has halls, and also with one voter | `StolenHubTest`, without the timing |
| `--lone-controller` is the agent's | The hub's flag is reported for its agents | Not tested |
| A hello is followed by a survey at once | Within the queue's turn, and before any order | `HubsTest`. A planted bug that dropped that survey was not caught in 1,000 seeds, since a later epoch or order always brought one, so it was not kept |
| A tool may replace the fabric without knowing all its fields | A hall that is left out is kept. At first such a call cut every agent off | `FabricFileTest` |
| An agent that reaches nobody can tell that the controllers are away | A hub that offers no controller says so. At first a new agent waited a minute for an offer | Seen in the lab, and not tested |

The simulation runs `Hub` and `HubChannels`, with a small stand-in for the controller's `HubConnection`. `AgentConnection` was split into a conversation and its carrier, but it still has threads and clocks, so it is no core.

## What limits it next

- **Surveys are [paced](surveys-after-a-handover.md).** After a handover, the last of 24,000 switches is fenced and compared 72 s later. A switch that gets an order is fenced first, so no promise depends on that.
- **A return still grows with the fabric,** by about 0.3 s and 1 s of CPU for each 1,000 switches here. At 100,000 that is over half a minute, and summaries or several ledgers would pay.
- **A scrape of `/metrics` walks over all agents** about ten times.
- [A release day at 24,000 switches](../runs/24000-switches.md) with real agents shows what limits it more than these.
