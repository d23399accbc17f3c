# A commit was refused over an attachment whose removal it had overtaken
<!-- topic: Bugs -->

**Found by** [the full-size runs of `cloud`](../runs/where-the-time-went-on-0.8.0.md), of which the last had 46 such refusals. There an attachment goes to another tenant 5 s after its removal was sent, whether or not that has been answered.

## What is right

The refusal said that the attachment belongs to another tenant, which was true by the ledger. The manual promised no order between two tenants' commits. But it is the cluster that changed the order:
tenants take turns, owners fall behind separately, and a late commit is told to come again. A refusal is final, so the caller lost a commit for our lateness. The checker counts that as wrong, and we agree with it.

## Options

| option | outcome |
|---|---|
| A 503 for any such conflict of a token that has lately been turned away | [Tried, and wrong](../decisions/vacant-attachments.md#refusals-under-overload): true conflicts were never answered (9-T7) |
| Let every such conflict wait until its deadline | Not built. A mistyped VLAN would take 10 s to be reported, and a removal can be later than that |
| Keep each token's commits in order across tenants | Not built. One slow tenant would hold up a whole cloud, and three owners would need one queue |
| **Ask the holder's owner about that one attachment** | Built, from level 12 |

## The fix

Before it refuses, the taker's owner asks the holder's (`RemovalInquiries`). That one expects a removal if a waiting commit of the holder gives up this very attachment, or if it has turned such a commit away in the last 3 s (`ExpectedRemovals`).
The taker then waits, and asks again every 100 ms. If its time runs out it gets a 503, as it does when it waits for the holder's collection.

- A true conflict costs one more round trip between controllers, beside the read of the ledger that it needed already. Other late commits of the holder or of the token don't change that, which was 9-T7.
- A commit that wants a held attachment itself is not waited for. Otherwise two tenants that swap attachments would wait for each other for ever.
- While the holder's owner is dead, the conflict is reported only once its successor answers.
- **Our first version still refused one commit of 61,000.** A controller that was behind had turned the removal away, and then lost its shards, and with them what it remembered. So for 3 s a new owner answers that it doesn't know.
  The taker waits for that for a quarter of its time at most, so that a true conflict is still refused.

The waits and the refusals are tested in `OvertakenRemovalTest`.

That left the removals which had not reached the holder's queue. [A later fix](lateness-became-a-refusal.md) covers those.
