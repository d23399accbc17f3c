# An agent hands its tables to its successor
<!-- topic: Agents and switches -->

**Problem.** Upgrading 2,400 agents, 48 at a time, took 268 to 296 s. A process of 48 spent 11 s of CPU on its takeover, of which 5.7 went on decoding the tables and 1 on collecting that garbage.
The profile was flat: the match, the actions, the rule, writing it again to compare, and the fingerprint each took a tenth to a sixth. And the dumps held up the switches' own threads, which commits were waiting for.

| option | verdict |
|---|---|
| Read many switches side by side | The same CPU in bursts of twelve cores, every two seconds. Written (`13f663f0`, on no released branch), and not measured |
| Make decoding cheaper | Perhaps 2 of the 5.7 s, by the profile. Reasoned |
| Pass slices with their fingerprints, and still dump | Safe by construction, but a slice has a fingerprint only once the slow cycle has seen it, and the switch still dumps everything. Reasoned |
| **The old agent vouches, and nothing is dumped** | Chosen |

## Why it is safe

The successor starts its flow monitor, and then asks. So it hears of every later write, and reads those parts itself, as it did after its own first reading. The predecessor answers after a round trip to the switch, with no write of its own under way.
So it has heard of every earlier write by a stranger, and if it has one to mend it vouches for nothing. A slice that it knows only as damaged is left for the successor to read. The successor believes the copy only if the switch at its own connection has
that datapath id and that master's generation.

The result is as if the old agent had gone on. What is lost is that an upgrade used to be a fresh look at the switch. The slow cycle still takes that look within five minutes, and the fingerprints and their key come along, so it decodes only what it would have before.

The copy goes over a Unix socket in the data folder, to the same user only. We first meant it for the switch's own folder, but Python's `copytree` fails on a socket. A copy with a field that the successor doesn't know is dropped, as is one that
takes over half a second to begin. The successor then reads the switch, as it must after an agent of 0.2.0, or one that died.

## Measured

One process of 48 agents succeeded another, with 17,000 rules on each built-in switch. It shared four cores with the lab, on a machine at a load of 100, so the CPU is the steadier figure. There were two or three runs of each.

| | CPU, s | until all serve, s |
|---|---|---|
| Before | 11.0 to 11.6 | 6.4 to 7.8 |
| Tables handed over | 5.8 to 6.1 | 3.5 to 3.9 |
| And no countersignatures while it waits | 5.6 to 5.8 | 3.8 |
| And [libraries set up side by side](quick-starts.md) | 5.8 | 3.1 to 3.3 |

The third row is a fault that the profile showed. Controllers say nothing on a stream until its agent has claimed the switch, so none vouched for another, and each waiting agent challenged all three. Every challenge cost two other controllers a read of the ledger and a signature.

What is left is the JVM's start and its compiler, 144 handshakes, and each takeover's syncs and round trips. The digests that the first survey asks for are now summed before the old agent is demoted, and not in the gap.

The simulation runs a tenth of its seeds once more with agents that are replaced all the time. It catches `handover-misses-later-writes`. It also caught a real one at its first seed: a slice had gained a field (`hidesOldEntries`) that the copy left out, and packets met two versions. A test now counts the fields.

**A longer rehearsal gained nothing.** With 8 or 16 varied rules in each of the warm-up's slices in place of one, a fresh JVM's first change of 100 rules took 3 to 6 ms of CPU against 5 to 8, and its tenth 2 to 5 either way. That is within the noise, so it stays as it was.

**On 32 cores**, under 20 commits a second, upgrading 240 agents with full tables, 48 at a time, took 23.8 s on `e2405719` and 8.6 s on `55165e58`. That would be 86 s for 2,400. But the p99 of the commits meanwhile rose from 107 to 207 ms, and the slowest from 133 to 223.
There was one run of each, and in the second the host kept the CPUs waiting for 151 s.
