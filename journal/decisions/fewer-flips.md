# Which flips a commit waits for
<!-- topic: Speed -->

**Problem.** A commit flipped every edge of its tenant before it was in force, so one rule of a 500-switch tenant (`pinpoint`)
waited for about 270 writes. We counted what the first 2,500 commits of a `burst` at a quarter size need, on average:

| class | switches changed | edges | whose traffic can reach a changed switch | …a changed rule | share of all writes |
|---|---|---|---|---|---|
| `small` | 3.1 | 3.9 | 3.8 | 1.8 | 12% |
| `path` | 13 | 3.9 | 3.9 | 3.9 | 7% |
| `pinpoint` | 1 | 267 | 12 | 2 | 12% |
| `wide` | 500 | 266 | 266 | 266 | 69% |

Two guesses were wrong. We had argued that every edge reaches every switch, which is false once addresses are followed. And we
had thought that needless flips were what limits `burst`. They are about a ninth of its writes; `wide` needs all of its own.

| option | |
|---|---|
| Change one switch in place | Not built. After X and then Y in place, a packet held between them sees the old X and the new Y, and has no stamp that a floor could drop. It needs a flip between the two, so saves no write, and a proof that no packet passes X twice |
| Never flip an edge that can't reach a changed switch | Not built. It would save that ninth, but the ledger would need a stamp for each edge, and every stamp left behind a row of its own wherever its traffic is changed later |
| Flip them all, but wait only for those that can reach a changed rule | **Built and kept**, as rule 12 |

The last needs no new record and no new write. The old version stays live until every edge has flipped, as always, so nothing
about mixing changes: only the moment of the answer does. `Audience` searches backwards from the changed entries, and gives up
on a large change. The other edges, the `Bystanders`, are flipped 10 ms later, out of the answer's way.

## Measured

The machine, workloads and command are those of [one ledger write](one-ledger-write.md#measured), with and without
`-Dhitless.trials=BYSTANDERS` at `00d871d`. In ms, for each of three seeds:

| waits for | `pinpoint`, p50 | `small`, p50 | `pinpoint`, slowest of 21 to 26 | `small`, p99 | all, p99 |
|---|---|---|---|---|---|
| every edge | 38.1, 35.9, 29.6 | 23.3, 19.7, 19.6 | 59, 73, 53 | 70, 55, 68 | 106, 100, 104 |
| the audience | 23.6, 24.4, 20.4 | 20.9, 20.5, 19.5 | 63, 63, 84 | 64, 54, 58 | 105, 101, 107 |

At the median `pinpoint` now costs 1 to 4 ms more than `small`, where it cost 10 to 16 more. **Its tail did not improve** in these
70 commits; it is about `small`'s own. At 500 commits a second the two medians are
[alike too](shard-placement.md#three-five-and-seven). It was not compared at full size or under faults. A tenant whose every edge
sends to the changed rule, as with plain routing by destination and a change at the destination, gains nothing.

Tenants with at most 16 edges have little to gain, and skip the search. An edge that is silent at the commit is still named as
pending, though its traffic may be unaffected: the operator should know.

## Is it safe?

`IN_FORCE_IS_TRUE` used to compare stamps. Where rule 12 applies, it now traces every kind of packet from the edge under both
versions, with no code in common with the search, and demands the same entries. Two seeds in five apply it to every tenant.
Two planted bugs break the rule, and are caught.

Of seeds 7,000,001 to 7,020,000 at `00d871d`, one failed, and the check was at fault: in 7,017,369 two unchanged rules of equal
priority and action overlapped, and it picked one under each version. It now compares all that tie, and that seed passes. After
the trials were removed, in `abcb75b`, 6,000 more seeds passed.

**That was too few.** Of the next 100,000, seed 9,043,538 found a wrong answer. An edge was known to stamp at least 92, really stamped 93, and was
evicted, so 93 was collected. The search then compared 92 with 94, which had undone 93's change, and said that 94 was in force there. A pinned edge now
passes only from one version to the very next.

**The price** is about 200 lines, and one more way for a read to wait. What is in force at a bystander can't be recorded, as the
ledger's figure is about stamps, so a new owner works it out again. If a bystander stalls unnoticed across a second commit that
does concern it, and then the shard moves, the new owner [is in doubt](in-force-after-a-takeover.md) until that edge is back.
