# A commit confirmed one that was sent after it (3-T60)

**Found by** a model reading the rollouts, and shown in the controller's core.

**How it showed.** A commit waited for a silent switch. A later one with a confirm window passed it. When the switch came back the first was made, which ended the window: no rollback followed, and no alarm.

**The cause.** Any later *version* confirms, and versions are not in the order of the requests.

**The fix,** from format level 9. The step that opens a window names the requests that it has passed, by the hashes of their ids, and the window keeps them. A wave of only such requests doesn't begin until the window has ended.
They still go, in their order, in the wave of a later commit, so a stream of commits with windows doesn't starve them.

| other option | why not |
|---|---|
| A commit with a window passes none | It would wait for a switch that it doesn't change |
| A note in the owner's memory | A client sends the request again to the next owner, where it looks new |

**A second model broke the first version.** A later commit that named the same rule, and could not share the wave, waited behind the overtaken one until the window was rolled back. It now goes first, so the overtaken one has the last word on that rule.

**The tests.** `OvertakenCommitTest`.

**The cost.** Such a commit is refused as `TIMED_OUT` if the window outlasts it. The refusal says how to confirm.

## A plain change must name its base

The order of arrival at the owner says nothing once an owner has died, or a first attempt was lost. From level 10 a plain change confirms only if its `baseVersion` is the unconfirmed version. Without one it waits as an overtaken one does, and joins no wave behind a step with a window.
The command line reads the tenant first, and names the base. It doesn't with `--request-id`, since that run may be the repeat. The cost is one read for each command, and that other changes of the tenant wait during a window.

## What 0.7.0 left

An empty commit, and one with a window of its own, still confirmed without a base.

We built the strict rule too, under which those wait or are refused as well. It closes the bug, but ends streams of commits that each have a window, since a client can't name a base that an overloaded owner may turn away.
Five tests of such streams then failed, and so did seed 40 of the simulation, whose queue trial allows no refusal on a healthy cluster. The audit's load sends such streams too.
Doubting them only after a handover would be one more guess, and would miss an attempt that was lost on its way. A fix needs a request to say which version its author had seen when it was first sent, without having to follow that version directly.

## Every confirmation is stated

**Was the trial wrong, or the rule?** The rule was incomplete. A request that says nothing is the same bytes whether it is new or a repeat, so no cluster can let the one confirm and not the other.
The trial's stream of windows is a fair use all the same, and the strict rule left it no way to say what it meant.

**The fix,** from format level 11. A commit confirms only by `baseVersion`, or by the new `confirmsUpTo`, which is the latest version that its author had seen. A stream that means to confirm whatever came before gives the highest number.
The queue trial, the audit's load and the tests of streams now say that, and are otherwise unchanged, so the owner treats their commits as it did.
An empty commit that names no version is refused at once. If it waited, it would succeed after the rollback, and its author would take that for a confirmation.

**Turned down,** by reasoning. A silent commit could go through and inherit the earlier window's way back. Then either the earlier commit is rolled back late, or the later one early.

**Where it meets other features.** `confirmsUpTo` is not in a request's fingerprint, so a controller of the last release, which doesn't know it, gives a repeat the same one. An `apply` of several files with a window names the versions that its dry runs saw.
