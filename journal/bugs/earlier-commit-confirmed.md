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

**What is left.** The order is that of arrival at the owner. Two requests that are both waiting when it dies may reach the next in either order. `soItDoesIfTheOwnerDiesAndTheLaterOneReachesTheNextFirst` shows that, and is expected to fail.
