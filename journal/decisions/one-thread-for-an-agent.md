# Messages cost more than flow entries do
<!-- topic: Speed -->

## The problem

We expected the flow-mods of a wide commit to be the cost, chiefly in the built-in switch. A profile said otherwise. It is of `lab generate steady --scale 0.25 --rate 30 --seconds 70 --seed 8001`
with only the tenants that commit: 600 switches in two processes, on eight crowded cores.

| threads | cores | of which |
|---|---|---|
| The agents' streams | 0.36 | Writing to the socket 21%, waiting and waking 10%. Nearly all the rest is TLS, HTTP/2 and gRPC |
| The controllers' port for agents | 0.32 | Writing 18%, waiting and waking 15%, and likewise |
| The agents' cores | 0.30 | System calls 34%, and translating and encoding writes 22% |
| The switches' OpenFlow | 0.23 | System calls 45%, the tables 14%, the lab's feed 10%, and decoding 5% |

So the work on flow entries is about a ninth of these 1.2 cores. Signs of life were 1,800 a second each way, and writes about 1,600. At full size they are 7,200 and 1,100.

## The changes

**One thread for an agent's streams and switch.** The second thread was there so that signs of life go on while the core works on a very large slice. `CoreRunner` now takes
such steps on a worker instead: all of a switch with over 64,000 rules, and those that meet 64 kB of orders or a reading of 4,000 entries. A large write used to hold up all agents of its thread.

**No sign of life after other traffic.** Writes carry the controller's offers of relays, which agents of the release before take there too. An agent sends its own sign as the answer to the
controller's. It is awake then, and TCP's acknowledgement needs no packet of its own. No time-out has changed, but once after traffic an agent may be quiet for 2.1 s of the 3 s that it is allowed, and not 1 s.

**A flip is the mark, the stamp and one barrier.** The mark goes first, since it is true of the ledger by itself. A refusal other than a slave's leaves the outcome unknown, so no stamp is taken back.
Other bundles keep two round trips. Open vSwitch drops a bundle that is idle for 10 s, and opens a new one for the next message, so a commit that is sent blind could apply only the tail.

Cores, in one run each. Each row includes those above it. Latency on those cores varied fourfold between runs, and says nothing.

| | agents | controllers' port | switches' OpenFlow |
|---|---|---|---|
| Before, twice | 0.66, 0.66 | 0.32, 0.33 | 0.23, 0.23 |
| One thread | 0.66 | 0.32 | 0.24 |
| Fewer signs of life | 0.52 | 0.20 | 0.22 |
| A flip in one round trip, with the profiler on and tests beside it | 0.62 | 0.25 | 0.25 |

## The whole fabric, and frames in place of gRPC

`lab generate steady --scale 1 --rate 30 --seconds 40 --seed 8003`, with only the tenants that commit and 500 probes a second, on 32 AMD EPYC cores that ran nothing else. Each row is one run of 1,200 commits, and passed.
Cores leave out the compilers. `d2fef5d5` has the frames and the second thread, each behind a system property.

| | agents | controllers' port | switches | `small`, p50 in ms | `wide`, p50 | p99 of all |
|---|---|---|---|---|---|---|
| Before (`555753c0`) | 2.19 | 1.16 | 1.85 | 31 | 122 | 152 |
| The same again | 1.98 | 1.03 | 1.71 | 26 | 108 | 128 |
| Fewer signs and the quick flip, on two threads | 1.87 | 0.74 | 1.66 | 26 | 104 | 122 |
| The same on one thread, with frames | 0.96 | 0.58 | 1.93 | 26 | 102 | 120 |

**The row for one thread with gRPC, which is what ships, is missing.** That run also had to make the start-up caches, and our limit of 150 s ended it before its report. So the last row's gain in the agents can't be divided
between the thread and the frames.

**None of this shows in latency.** The differences are smaller than that between the two runs before. With cores to spare, a commit's time is not in the cost of these messages. What they save is CPU, which matters in a surge.

**gRPC stays.** The frames were a length and a message over the same TLS, with no relays, budgets, inbound window or second protocol for an upgrade. So they show the most that frames can gain: a fifth of the port's CPU, some of the agents', and 2 ms or nothing.
Relays need several streams on a connection, each with its own window, and that is most of HTTP/2 again. A connection of its own for each relay would have every agent shake hands with the healthy controllers whenever one is late.

## Refilling

240 switches with 4 million rules were rebooted at once, on eight cores at a load average of 200. That took 70 s, of which the last agent needed 67 to take its switch over. Writes already share bundles, 73 to each.
An eighth of the deciding threads went to `SuspectSlices.about`, which looked at every switch in doubt for each slice, and so grows with the square of the fabric. It now looks at the tenant's own switches. That gain was not measured.

## What is left

- All switches blank at full size still take 80 s or more, by the default `--refill-rate`. A trial of twice that rate at half the size was not reached, because loading outlasted its limit of 140 s. So the default is unchanged.
- The agents of one thread take blank switches over one at a time, each with some 40 round trips. `SuspectSlices.firm` still reads every wrong slice.
- Orders are not gathered while tenants are loaded, and the messages for each write were not counted in a surge.
- The idle fabric was not measured by itself. At 30 commits a second, agents, port and switches take over 3 cores in every row above, so the goal of one core is most likely far off.
- The built-in switch validates a bundled flow-mod twice. Validation was 13% of its OpenFlow threads in the refill.
