# Three voters and a spare survive what three voters do
<!-- topic: The ledger -->

**The problem.** [The first design](spare-controller.md) stopped a cluster in five ways: [at a cold start](../bugs/spare-stopped-a-cold-start.md), and [during a replacement](../bugs/replacement-cost-the-majority.md). The options were weighed by reasoning, and only the chosen ones were run.

## The order of the steps

We had chosen to remove first, and took its cost for a few seconds in which the old voter can't help. That was wrong: if the leader dies in those seconds, it lasts until the leader is back.
The joint change had been turned down because the spare must leave the list first. But that step takes no voter away, so it is harmless wherever it breaks off.

## Whom a cold start may leave out

| option | |
|---|---|
| Whoever the best log has as removed or as a listener | Old disks then start without a later voter, which [has happened](../bugs/founders-start-alone.md) |
| The same, if every voter's machine agrees | One rebuilt machine would stop the start, which three voters survive. We turned it down for that, and [later chose it for listeners](../bugs/stale-note-hid-a-promotion.md), since a wait can be forced and a lost commit can't be had back |
| The same, if the sure voters' logs end together | Not built. It would tell most cases apart, but not a machine that is put back to the moment when the other stopped |
| **The same, unless the machines that can't say are a majority** | Chosen for removed members. Any later change is noted on one of the rest. A note counts only if it goes back to a time when its member was known to be current, since a new machine also notes what an old folder says |
| Also a name that only a `--member` list has | That list is the operator's word that the cluster has grown, so it is still awaited |

## Entries that only a listener has

| option | |
|---|---|
| Drop a few, unless most voters are empty | It is one line. But beside one empty disk and one old one they may have been committed, and `StartGateTest` rightly asks for the wait |
| Let the listener be elected | Ratis lets no listener lead |
| **A voter copies them before the election** | Chosen. Its log becomes one that a leader could have sent it. A voter whose log is empty, has parted, or ends before the listener's begins still needs the copy by hand |
