# One judge of health
<!-- topic: Overload and recovery -->

**Problem.** A review of `5f346d6` found that a controller could be alive and useless for as long as it liked. A leader whose deciding
thread was stuck for 47 s kept its office. With 1 s for each sync on the leader's disk, the median commit took 14.5 s and over a quarter were
refused. Meanwhile five mechanisms each guessed at failure, and two of them existed only to excuse the others' mistakes.

| was | is |
|---|---|
| `Steward`'s heartbeats, on the deciding thread | `HealthMonitor`, a core with its own thread and connections. Clock readings still wait behind work, which only widens their range |
| `Liveness`, with extra patience for a peer that had been slow | `Judge`. Patience comes only from what most controllers suffer. One that stutters alone gets a probation |
| `Lag`, an excuse for one's own backlog, with a limit of 30 s | Gone from health. One field in `Replica` still lengthens time-outs on answers, since an answer may be in the inbox |
| `Watchdog`'s two seconds without a sync | `SyncTimer` measures, and the judge decides. `Watchdog` looks only for a closed log and a full disk |
| `Replica.isInTouch`, which gave shards away | It still says whether this controller may answer. The judge compares how long reads take |
| Raft's time-out, and `Succession` | Kept: an election must work while no judge runs, as during a warm-up, and a closed port is a fact. The judge can lengthen the time-out, and says who may lead |

[docs/health.md](../../docs/ledger.md#unfit-controllers) has the rules.

## Choices

These were reasoned, and only the chosen side was built.

- **Compare, with the median's recent peak.** Fixed limits move shards on every starved host: that is the planted bug `health-not-compared`.
  Comparing present values would blame whichever heartbeat is oldest after an election.
- **A clock that stops with the process**, in place of an excuse for each measurement. A woken controller finds nothing overdue.
- **Time the log's own syncs**, and not a probe file. Reads go through the log, so an idle follower still syncs, and can't look well by idleness.
  A stuck thread can, so its probation starts at 10 s and doubles.
- **The peer port**, and not the ledger's transport, so that heartbeats share the fate of calls. The lane has its own connection, but shares that
  port's three network threads. [Relayed streams](partial-cuts.md#an-agent-that-floods-its-relayed-streams) are kept off them.
- **Five shards at a time** costs four epochs for a return where one did, and each epoch surveys every switch. That cost was not measured at full size.

## Measured

Five switches, 20 commits a second and a hedging client, on four cores of a shared machine; one run each. "Before" is the review's figure, from another machine. Slowest commit, in seconds:

| | before | at `9b4aa5a` |
|---|---|---|
| 300 ms a sync: leader; follower | every commit over 1.5; 3 | 1.8; 1.0 |
| 1 s a sync: leader; follower | median 14.5, and refusals; 4.1 | 0.9; 0.5 |
| a frozen file system: leader; follower | 2.1 to 2.6 | 1.3 and 0.7; 0.7 |

Nothing was refused, and in the rows of slow syncs each fault cost one epoch, and on the leader one election.

## A starved host, and two wrong guesses

All three controllers, barely warmed up, were pinned to one core beside busy loops for 20 to 25 s. The simulation had passed by then.

1. We thought that a factor of four would tell a starved controller from a starved cluster. **It didn't**: the leader was deposed as `starved`. A backlog grows without bound
   at whoever has most to do. Now a backlog counts only if the median controller keeps up, or if it is over 10 s.
2. We thought that Raft's own protections would do. **They didn't**: beside four loops the term rose by three, and beside sixteen a controller also lost its shards for losing agents. Now, while most heartbeats are late, the
   judge tells Raft to bear the same longer silence as it does itself, and doesn't count switches. The simulation has no Raft, so only `ToleratedSilenceTest` holds that.

| loops, each with a controller's share of the core | before the second fix: terms; epochs | after it |
|---|---|---|
| 1 | 0; 0 | 0; 0 |
| 4 | 3; 0 | 0; 0 |
| 16 | 1; 5 | **1**; 0 |

So with a nineteenth of a core each, one election remains. In all of these the median commit took 9 to 16 s, and 1 to 38 of 400 timed out. One leader starved alone, beside 100 loops, was replaced,
and the slowest commit took 0.4 s. In the first attempt all loops were in one session, which Linux gives one share, so that 120 starved no more than 8.

## Shards that went round in a circle

`peak` at a tenth of the size, on one starved machine of eight cores at `f84f6aa`, held 36 elections and never recovered. Its logs show why.
With one controller restarting, another had all 60 shards, and its deciding thread stood still for over a second. The third had nothing to do, so by comparison it
was well, and was given them. Taking them over stalled it in turn, and the first, though on probation, now ranked higher. That repeated every 2 to 8 s.

**Comparing controllers fails when the work is what makes them sick.** So one that is on probation now takes over only from one whose symptom persists.
We rejected never giving shards to one on probation, which can last 160 s, since the owner may really be stuck. The price is up to 10 s more of a true hang, if nobody is fit.
Pauses of over 3.2 s also used to be forgotten, lest one slow the next failover. So long garbage collections in turn never counted as a starved cluster. Now a pause that its
own controller reports counts, and it still takes most of them. `HealthMonitorTest` failed on both before the change.

## A planned handover

We guessed that commits which are taken over then also meet the transfer of the leadership, and tried a pause of 250 ms between the two. Over eight handovers of the leader at 100 commits a second, the
slowest commit of each took 68 to 335 ms without it and 65 to 310 ms with it, while with no handover the slowest took about 200 ms until the code was compiled. That shows no gain, so the one line was not kept.
**The goal of 150 ms is not shown to be met.**
