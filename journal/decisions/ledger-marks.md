# How a ledger learns that it has gone back in time
<!-- topic: The ledger -->

## The problem

We copied the three controllers' disks, committed a deny and a new tenant, and started from the copies. The controllers
removed the deny and erased the tenant, with no alarm. The only test was whether a switch had seen a later epoch, and
commits don't raise the epoch. When the alarm did come it lived in memory, and each start raised the epoch, so a few
restarts cleared it.

## What names a record

Every order now carries the *mark* of the newest record that its author has applied. The switch keeps the highest, and
the hello brings it back. The question was what a mark is, and what the ledger must keep to look one up.

| option | why not, or what it costs |
|---|---|
| The record's position | A ledger that went back grows past it. This is the planted bug `mark-is-only-a-position`, which 8 of 200 seeds catch |
| Its author's incarnation and sequence number | A controller that outlives a forced start goes on counting. Not built |
| A chained hash, with every record's kept | Exact, and without bound. 8,000,000 records made 109 MB of store, and 2,400 lookups took 52 ms |
| A chained hash, with the last 1,048,576 kept | A switch that was away for longer could not be judged |
| That, and for each of the last 65,536 epochs its first hash and last position | **Chosen.** 1.05 µs for each record, and 17 ms for 2,400 lookups |

The figures are of `Marks` alone on RocksDB, one run each on a shared machine. The bounded store had the same 109 MB at
the end, since RocksDB had not yet compacted what was overwritten; `MarksTest` shows that the number of keys is bounded.
The two differ only in a constant, so there is no losing commit.

The epochs suffice for old marks because a start joins the ownership map before it records anything else. So the epoch
in which the histories parted is closed at once, and never reaches the lost positions. A controller that outlives a
forced start can add to the old epoch, and the recent hashes cover that.

The mark is an entry in the tables and not a line on the agent's disk. It is then atomic with the write, costs no sync,
outlives the agent's disk, and vanishes with the rules that it speaks for. A write that changes nothing leaves it alone,
so a takeover and an agent's restart still write nothing.

## What we had not thought of

- **A forced start brings no hello.** The controller that lived on keeps its streams. After 2.5 s without a word from the
  ledger it now asks every agent again before it writes. Without that, 9 of 200 seeds fail (`mark-not-asked-for-again`).
- **A switch whose own mark is good is not safe to write to.** The old ledger may abort a wave that the lost history
  committed, and undo it on a transit switch while an edge that is yet to say hello stamps it. So nothing is written while
  the agents are gathering. At first that held for a controller that restarts alone too, whose repairs then waited 3 s
  for a dead agent. Now the heartbeat of one that has heard the agents ends the wait.
- **A lost change of the fabric writes no slice**, yet leaves agents ignoring surveys of a lower revision. So a survey that
  brings a new revision leaves a mark too.
- **The lab took the mark's entry for a tenant's flow**, by the address that it writes, and every run failed until `4e8f3f1`.
  We had run the simulation and not the lab.

## On a running cluster

With Open vSwitch, old disks held the cluster although every agent's folder had been emptied too. Empty disks did so once
the fabric was given. Back on the right disks it took commits, and the deny and the later tenant were there throughout.

`ChaosIT` failed at `a7f2d3c` on four cores of a shared machine: 55 probes were dropped, and the ten listed ones just
after the excuse of a rebooted switch had ended. Its logs were not kept, so we don't know whether the wait for dead agents
was the cause; the test had also [failed before](../runs/lab-runs.md) there were marks. It passed once that wait was mended, at `809f87a`.

## What it can't do

Since this was written, [tenant numbers are drawn](../bugs/numbers-used-twice.md) and [a quarantine skips versions](../bugs/release-skipped-no-versions.md).

A ledger learns only from switches that it hears. If every switch that saw the lost commits is silent, commits go on and
may use their versions and tenant numbers again, and silence closes no link. The switch is cut off when it returns. If
you know that the disks are old, `hitless cluster hold` and `hitless restore` skip those numbers.

A second reading turned this into a leak on a running cluster, by following the alarm's advice. Of a lost tenant's three switches one was
silent, so two were quarantined and there was no hold. Their release opened the spine's links, a new tenant got the lost number, and the
silent leaf's packets came out at its host. Such a release is now refused while a switch with open links is silent. Skipping numbers at the
release would come too late, since commits go on during a quarantine.
