# Room and attachments are settled in the ledger
<!-- topic: The protocol -->

## The problem

With tables 85% full, some table is always nearly full. A commit that fits on 499 of its 500 switches
must be refused within a second and get no other commit refused, and of two that race for room exactly
one must win, even when different controllers own them.

## Options

**The agents decide.** This was the plan. Each agent admits a prepare only if it fits. Working it through
showed four mechanisms hiding in it: the 499 switches hold room until the undo arrives; two waves can each
win half of their switches, so one must learn of the other's age, abort and try again; the agent must tell
"never" from "after collection" without knowing which of its rows are committed; and a blank switch must
refuse all prepares until every shard has rebuilt it, and remember that across a restart. It was not built.

**The ledger decides.** Every replica already holds every policy, so it can keep three sums per table:
what is committed, what is held (all live versions and open waves), and the least that would remain after
collection. A begin record applies only if it fits in what is held. If it wouldn't fit even in the least,
it is refused; otherwise it waits.

## The choice

The ledger. The log's order is the arbiter, so the earlier begin wins and the later holds nothing at all.
A commit that can't fit is refused without a word to any switch. A blank switch needs no gate, because all
that anyone may write to it adds up to no more than its capacity. `validateOnly` gets its peaks from the
same sums, and attachments are claimed in the same step.

The agent still checks, because the ledger frees room when it records a collection and the switch a moment
later. Such a write is declined and tried again.

## Deletes on a full versions table

Deleting part of a slice needs no room for rules, but it needs a row for the new version beside the old one's. A switch with
as many tenants as its capacity therefore refused it, for good. There were three ways out:

- One row beyond the capacity. That breaks the bound that the fabric states.
- One row for both versions, with dying rules that match the version itself. That is a second encoding for a rare corner.
- Keep a row spare. Chosen: a tenant can't join a switch by taking its last row, and the capacity can't be lowered onto it.
  If every slice there is a single entry, no delete is partial, so then the last row is given out too.

## What it costs

- Every replica does the sums for every record, which is work on the deciding thread in proportion to the
  slices touched. The owner does them twice, since it judges a wave before it proposes it. Its first result can't be reused:
  other shards' records land in between, and all replicas must decide by the same code.
- The ledger believes the fabric's `capacity`. If a switch really has less, a commit waits until its
  deadline before it is refused.
- Room is not queued for. A large change that waits for collection can be passed by small ones.
- A refusal now depends on other shards' records, which this replica may not have yet. So a request is
  refused only after a linearizable read that began after it arrived.
