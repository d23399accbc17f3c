# The simulation judges every bundle, and aims its faults
<!-- topic: Testing -->

## The problem

A run of real processes meets a few hundred interleavings. Pins, eviction, room, attachments, several shards and the start
gate had only been reasoned about. The windows that matter last one step, and a check that can't see them passes for ever.
So the measure of the simulation is not that it passes, but how soon it catches a planted bug.

## Options

| how to judge | |
|---|---|
| Record probes and answers, and give them to the lab's checker | Not built. It sees a window only if a probe falls in it, and must forgive what a real clock can't order |
| **Read the tables after every bundle**, and ask what a packet of each version ever stamped would meet | Chosen. A packet "held for any time" then needs no luck. It costs one small class that knows the flow layout |
| Real frames through the real pipeline | Kept beside it, since reading the tables takes the floor and the ports on trust. Only the frames catch the planted bug in the floor |

Planted bugs are text replacements, compiled in memory. Flags in the cores would ship a way to turn a rule off; unified
diffs go stale whenever a neighbouring line moves.

## What it took to catch the planted bugs

Faults drawn one at a time, even when aimed at steps of the protocol, caught 20 of the first 23 bugs in 600 seeds.

| bug | at first | after |
|---|---|---|
| Rule 8, no read after hello | 0 of 600 | 9 of 500, with a fault that leaves a zombie alone with a blank switch, and counting a survey as a write |
| Rule 7, an old stream lives on | 1 of 600 | 2 of 500, once one stream could stall while another to the same controller flowed |
| Rule 7, the epoch is not read from disk | 0 of 600 | 357 of 500, but only by checking the hello itself |
| Rule 10, a record by a former owner applies | 0 of 1,000 | never; it is not among the planted bugs |

The last two say something about the design. Given rule 8, the epoch on disk was not seen to protect any promise: its use
is to show that a ledger has lost data. And a record that names the tenant's revision seems safe from any author, because
a former owner meets the new map in the log before its own next record. Both fences stay, as they cost almost nothing.

## Where the design was changed

| change | the simulation |
|---|---|
| Room and attachments are settled in the log, and a blank switch has no gate | No table overflowed and every rebuild finished. Without the check in the log, it fails within 10 seeds. The agents' own admission is still needed: it declined about 40 writes in 1,000 seeds |
| A write names its rows by digest, not the digest that it expects to replace | Safe, but only because a write is never resent: the agent would take an old one. Resending is caught at the first seed |
| A record may carry any epoch since its author got the shard | Safe |
| Commits share waves, and a tenant has at most 32 live versions | Safe. Pacing made the bound so rare (2 in 4,000 seeds) that it got a trial of its own |
| Collection after a fixed grace period | Never a mix, at any period from 0 to 1 s. Late packets are dropped |

"Safe" means that no check failed in the seeds that [docs/testing.md](../../docs/testing.md) lists. It is not a proof.

## The start gate was wrong

"The highest term among a majority of the others" is not enough with five voters. B votes for C, loses its disk, and asks
A, D and E, who have not yet heard of C's term. E then votes too, C leads, and A still commits with B and D. Random faults
missed it in 20,000 trials; one that strikes just after a vote found it once in 40,000.

The fix that needs no clock has every vote carry the restarts that its voter knows of, which means changing Ratis's
election. Waiting for all voters would stop a restart whenever one other member is down. Instead, unless all answer, the
gate trusts only a roll call that began two election time-outs after the start. That rests on a candidate counting votes
for no longer than its time-out, by its own clock; the trial assumes so too. Three voters never needed it.

## Wrong guesses

- Most failures were the checks' own. They blamed the cores for a wave's earlier steps, which never reach a switch (twice);
  for what a switch holds between being added again and being ready; and for a rollback that had been given up. Once the simulated
  switch was at fault: unlike the real one, it let a demoted agent shrink its tables.
- Passing seeds say little about a fault that isn't there. The lost repair had survived more than 15,000 of them. It was
  seen in the code, and a new fault then showed it in 2 of 500 seeds that had only snapshots, reboots and corruption.
- A profile found nothing to speed up in the simulation itself, but showed a quarter of all time in `Backlog.plan`, which
  judges every waiting request again each 10 ms.
