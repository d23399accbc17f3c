# What taking nothing on trust costs
<!-- topic: Speed -->

## The problem

Identity, marks, keyed digests, the flow monitor, compared clocks, fingerprints of requests and budgets for callers all came at once, and each was
measured alone, on a busy machine. Several of those runs looked much slower than before. We needed to know their sum on a quiet one.

## On one quiet machine

32 AMD EPYC cores, the two commits in turn, each under its own lab. `lab generate release --scale 0.1 --rate 100 --seconds 70 --seed 24101`, with these faults in place of its own:

```json
{"atMs":3000,"do":"upgradeAgents","batch":48}
{"atMs":30000,"do":"killController","target":"leader","forMs":3000}
{"atMs":58000,"do":"pauseController","target":"leader","forMs":10000}
```

| in the order run | p50, ms | p99, ms | slowest, ms | killed until it votes, s | CPU of the whole lab, s | waiting for the host's CPUs, s |
|---|---|---|---|---|---|---|
| `5f346d6` | 30 | 205 | 699 | 6.4 | 2,639 | 44 |
| `c9a6fae` | 34 | 222 | 664 | 7.4 | 2,719 | 34 |
| `5f346d6` | 31 | 201 | 633 | 6.4 | 2,621 | 23 |
| `c9a6fae` | 37 | 350 | 879 | 8.1 | 2,735 | 64 |
| `5f346d6` | 26 | 143 | 566 | 5.9 | 2,500 | 3 |
| `c9a6fae` | 27 | 150 | 482 | 6.3 | 2,553 | 3 |

All six passed. **The new commit is slower in all three pairs**: by 2 to 4% in CPU, and by 5%, 8% and 74% in p99. The worst pair is also the one in which
the host took most from it, and the quietest pair differs least.

## At full size

One run of `release`'s commits (seed 70205) at `0b3c7d8`, on 14 virtual machines with 48 switches to a process, and its four faults injected by `scripts/lab-host`.
It passed: 6,000 commits, 6,590,892 probes, no rule rewritten, and loading in 106 s. The p50 was 38 ms, the **p99 288** and the slowest 1,546.

`c171da5` once had 29 and 164 on other machines of that kind, so this may be a loss, but the two can't be compared. Each controller's upgrade took 32 to 35 s against 20 to 24
then, so the second and third overlapped the next fault. The class path also held the jars of an older Netty, left by an earlier build.

## What we did about it

Nothing yet: right answers came first. Under overload the API's handlers took [twice the CPU](history-in-bytes.md) that they did, and no profile has explained it.
