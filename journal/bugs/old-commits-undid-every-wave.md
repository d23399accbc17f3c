# After one outage, a tenant that committed steadily never committed again

**Found by** a tester, from a refusal in the check under load.

**How it showed.** A tenant changed one rule 20 times a second, over a control path of 50 ms. The switch's agent was down for 11 s. Of the 774 commits that were sent in the 40 s after its return,
all timed out, "waiting for" a switch that answered at once. It ended only when the client paused.

**The cause.** After a stall as long as `timeoutMs`, the backlog has requests with every amount of time left. A wave is aborted at its earliest deadline, and the next began with a request that was one gap younger.
So no wave had more time than the gap between two commits, and newcomers waited behind until they were as old.

**The fix.** Each wave that runs out of time while its switches answer doubles a margin, from 50 ms, and a wave that commits clears it. Requests with less time left than that join no further wave, if
that helps another, and are refused at their deadlines. A request always has its first quarter. Confirmations and automatic rollbacks are never left out.

**The test.** `DeadlineTest.aSteadyStreamOfCommitsRecoversFromAnOutage`, with writes of 0.1 to 2 s. Without the fix no later commit succeeds in any of its four cases; with it all do.

**What it cost.** A request that has waited through a stall can be refused though it had time enough. After a switch that was slow rather than down, that can be up to three quarters of its `timeoutMs`.

**Not taken.** Turning them away with a 503 would have a client try for ever at a switch that is slower than its `timeoutMs`. Letting them go after the others would change the order of a tenant's commits.

**What the fix broke, and its mend.** The tester read that the margin had no bound. While commits kept failing at a switch that was slower than their `timeoutMs`, a more patient one for a healthy switch
was left out after its first quarter. The margin now stays below the time of the request that ran out. `commitsThatFailAtASlowSwitchCostAPatientOneElsewhereNothing` fails without that.

**A second reader** ran 25 cases on the core's bench with a new rule in each commit (the test's own commits change nothing once both of their rules are in), without the fix, with it and with its mend: no commit changed its place, and the stream recovered beside hasty commits too. The unbounded margin refused a patient commit in 8 cases of 8, and the mend in none; real processes didn't show that. The cost remains: after a switch was slow for 12 to 20 s, 35 to 43 waiting commits succeeded where 49 did without the fix.
