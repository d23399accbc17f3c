# The timeline of a wide commit, and the serial work that was taken out
<!-- topic: Speed -->

## The problem

Three commits in a hundred change ten rules on each of 500 switches, so they are the p99 of `release`. Their median was 157 ms at full size, and the floor is about 25.
The lab's report now gives each class's typical phases (`phasesMs`), `scripts/measure-threads` adds the processor time by thread, and `CommitBenchmark` times the controllers' steps with no network.

## Processor time, step by step

`scripts/microbenchmark CommitBenchmark 500 40 500 10 2 80`, in ms of one thread. The two builds ran side by side on crowded cores, where one build's figures vary by a third between runs.
This change deletes 5,000 rules and puts 5,000. Confirmations come spread over 30 ms.

| step | before | after | what did it |
|---|---|---|---|
| Reading the JSON | 16.7 | 14.0 | Fields by a map, numbers without `BigDecimal`, and one check for duplicates where there were two |
| The same, in a later pair of runs | 19.9 | 12.3 | Nested messages go by way of their binary form, with no reflection (`WireBuffer`) |
| Reading the rules, and the fingerprint | 4.7 | 5.2 | Nothing. Finding wide matches without reflection gained nothing that shows; it only keeps the cost from growing with each new field |
| Drafting and judging: deciding thread + worker | 5.2 + 1.7 | 2.1 + 4.3 | One job drafts and examines. The examination used to begin on the deciding thread, run out of budget, and begin again. An exact edit is found by search |
| Applying the begin, on each replica | 5.5 | 4.2 | SipHash reads the words as they are, where the library needed bytes |
| Preparing, at the owner | 7.1 | 4.8 | A rollout looks at its switches when a round of writes is complete, or each 10 ms, and not after each batch of confirmations. Seals are worked out once for each record, and not for each order |
| Applying the commit | 2.5 | 2.3 | |

The owner's work for the flips is now 2.9 ms. Its earlier figure had a collection mixed into it, and can't be compared.

Four more changes have no figure of their own. The client sends a commit to its tenant's owner, which each ping names. The deciding thread acts on a large record before it writes it to the store.
When it is behind, it takes events for up to 25 ms between flushes. And the wide commits of one tenant that wait together share one job and one wave, where each had its own.

After a record that changes no live version, only the wave's own switches are worked out again, and a planted bug does that after every record. Another left out the look each 10 ms. That only delays a commit,
and 200 seeds didn't catch it, so `LateCommitTest` has a case for it instead.

## The whole path

`lab generate steady --scale 1 --seed 7611 --seconds 45 --rate 20`, with only the tenants that commit loaded, and 20,000 probes a second. One run of each build, on 32 AMD EPYC cores that ran nothing else.
**Their host was busy**: the two runs waited 523 and 272 processor-seconds for it. `small`, whose appends no change touched, shows how much of the difference is the host's.

| ms | `wide`, `53c8e30c` | `wide`, `211f9016` | `small`, `53c8e30c` | `small`, `211f9016` |
|---|---|---|---|---|
| Client and network | 19 | 12 | 5 | 3 |
| Receiving | 16 | 9 | 1 | 1 |
| Forwarding | 12 | 0 | 2 | 0 |
| Drafting and judging | 15 | 10 | 0 | 0 |
| Begin | 27 | 21 | 12 | 8 |
| Prepare | 49 | 39 | 5 | 3 |
| Commit | 21 | 13 | 12 | 8 |
| Flip, and the third append | 44 | 30 | 16 | 11 |
| **p50**; p99 | **201**; 420 | **130**; 734 | **53**; 209 | **34**; 314 |

So only the forwarding is certainly gone, and the p99, of about 27 wide commits, was worse. **The goal of 100 ms is missed.** Of the 130 ms, about 60 are the two rounds to the switches, 25 are three appends,
and 35 are the controllers' own work, in steps of which none is over 10.

## Not built

| option | why not |
|---|---|
| The client sends packed rules | It would do the reading that the controller does, and the controller would still have to check each entry. By the figures above that saves 2 to 3 ms, and nothing for JSON |
| The owner applies its own draft | Making the wave again is a quarter of the begin, or 1 ms. One replica would no longer work from the record alone |
| Switches as array indexes | Hashing and comparing names is about 13% of the deciding threads, spread over every class |
| Prepare while the begin is on its way | It would save the begin: 21 of 130 ms. But a new owner must then take every switch that it has not surveyed for a leftover. Just after a failover that is all of them, so each tenant's next commit would need echoes and writes at all of its switches, in the very seconds that make the rest of the p99. This is reasoned, and was not simulated |

## One rule of a large tenant

The controllers' time from call to answer, at the owner, by the same benchmark. These are rarely run paths, so much of each figure is cold code.

| tenant | ms |
|---|---|
| 40 rules on each of 16 switches | 0.5 |
| The same, committing often enough for 32 live versions. Drains kept them to a few | 0.8 |
| 40 rules on each of 500 switches | 3.0 |
| 500,000 rules, 1,000 on each of 500 switches | 3.0 |
| 500,000 rules, 31,250 on each of 16 switches | 3.9 |

The cost follows the number of edges, and the size of the slices that change, which are copied, hashed and stored whole. It doesn't follow the size of the tenant. A digest that follows the edit would be a new format, for agents too.

## Under load it was not better

The same two builds and machine, one run each, with 2,000 probes a second. Every run kept every promise, and none had an election, a move of shards or a refusal.

| | `53c8e30c` | `211f9016` |
|---|---|---|
| `steady --scale 0.25 --seed 7612 --seconds 25 --rate 600`: done each second | 576 | **514** |
| p50; p99 in ms | 743; 7,886 | 1,405; 15,360 |
| The three deciding threads together, in cores | 2.1 | 2.2 |
| Waited for the host, in processor-seconds | 6 | 4 |
| `ramp --scale 0.05 --seed 7613 --seconds 6 --rate 6000`: most done in a second | 1,758 | **897** |
| Done at the last rate that was offered in full | 1,397 of 3,000 | 628 of 2,000 |
| Waited for the host | 133 | 310 |

In the second `ramp` an append took 41 ms at the lowest rate, where it had taken 15, so that run says more of the host than of the build. The first pair has no such excuse, though the switches' unchanged forwarding took a tenth more time in its second run.
We suspect the flush before a record is stored: under load it made the batches smaller, and the agents' streams took a fifth more time. It is now left out while the thread is behind, and the longer batches came with that. Neither was in these runs.

**600 of `peak`'s commits a second, 3,000 `small` ones, and 90% of the capacity at twice the load are all missed.** The deciding threads are the limit: events waited 90 to 170 ms for them.
In a profile at 120 commits a second, applying and storing records was 45% of their time, rollouts 21%, link drains 8%, and handing messages to the streams 7%.
