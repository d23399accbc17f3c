# Commits that failed undid a rollback or a patient commit, and a bound stopped a confirmation

**Found by** reading. Each was then shown in the controller's core. A tester showed the third on real processes too, and that script [passed afterwards](../runs/lab-runs.md#after-wrong-switches-were-recorded).

| how it showed | the cause | the fix |
|---|---|---|
| A commit that was then refused undid a slow automatic rollback. Retries could do that for ever | An attempt made way for any commit, since that may be the one that confirms | It makes way only for one that passes `Admission` but for the attempt's own room and leftovers. Once that has been in vain, it makes way only for an empty commit, or while one of its switches is silent or declines |
| A commit joined a rollback's wave, which then had only its 10 s | Only a wave of one step may overrun | A rollback shares no wave |
| A commit with 5 s timed out, on a switch that needed 200 ms, among commits with 30 ms | A wave is aborted at its first deadline, and the next took in new hasty commits | A commit whose wave was aborted shares no wave with newcomers |
| An operator whose commit had reached `--max-token-bytes` or `--max-commit-id-bytes` could not confirm it | A confirmation is a commit | An empty commit that ends a window and opens none has no bounds. It joins no wave, so a window has only one |

**The tests.** Four in `RollbackTest`, `DeadlineTest.hastyCommitsDoNotKeepUndoingAPatientOne` and `ConfirmationAtABoundTest`, which all fail without the fix.

**The cost.** After an abort, newcomers wait for one more wave. A commit that is wrong waits behind a slow rollback, and is refused as `TIMED_OUT` and not for its fault.
So is a valid one, once the rollback has made way in vain. Each open window lets a token pass its bound by one version's source.

**What is left.** While a switch of the attempt is silent, it still makes way for each commit that looks valid and doesn't need that switch, even if that commit then times out.
Otherwise a dead switch would stop commits that don't change it.

**A second reader** ran the tester's script of a patient commit among hasty ones. All four committed, in 3.5 to 4.1 s, though most of the hasty ones failed meanwhile.
Reading the rollback's paths led to [one that was given up](declined-rollback-given-up.md). The bounds were only read.
