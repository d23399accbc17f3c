# A takeover compares digests, and reads nothing back
<!-- topic: The protocol -->

## The problem

A controller that gains shards must find out whether the switches hold what the ledger says. The plain way is to read
every entry back. Digests are more code on both sides, and [the case for them](fenced-handover.md) was only arithmetic.

## Options

Both were built. In the plain one (276adfc, removed in 203d249) the new owner has each agent send every entry of the shards
that it gained, and compares them with the ledger's, behind commits. That flatters it: entries come packed from the agent's
memory, and not as flows from the switch.

The lab was `steady` at scale 0.05: 120 switches, 9,000 tenants and 2.0 million rules, with no commits or probes. A follower
was killed, so that a third of the shards moved, and the survivors' metrics were read every 100 ms. There were three kills
for each row. Other work had the 32 cores at a load of 170 to 560, so trust the counts and the CPU more than the times.

| takeover | entries read | from the move until all is compared | CPU of controllers, and of agents |
|---|---|---|---|
| Read back, at the repair rate of 50,000 entries/s | 650,000 to 661,000 | 14.8 to 16.1 s | 6.9 to 10.7 s; 14.5 to 15.7 s |
| Read back, with no limit | 615,000 to 687,000 | 1.4 to 3.0 s | 1.2 to 3.4 s; 2.3 to 3.4 s |
| **Digests** | 0 | under 0.2 s | 0.6 to 0.9 s; 0.7 to 0.8 s |

The shards moved 0.5 to 1.0 s after the kill in every case, and no write followed. CPU is all that the processes used from the
kill to the end, so the first row includes 15 s of heartbeats and of the agents' own re-reads. The effect on commits that run
meanwhile was not measured.

## The choice

Digests. Their cost grows with the switches, and a read-back's with the rules. At twenty times this size the first row comes
to about five minutes, by arithmetic, and a rolling upgrade moves shards six times. Without the limit a read-back is
tolerable at this size, which was a surprise, but it spends its CPU just when the cluster is a controller short.

A digest says only what the agent remembers. So each agent re-reads its real tables on a slow cycle, which no takeover waits for.
