# Empty voters erased the last copy of the ledger, at a listener

**Found by** a tester, who followed the runbook.

**How it showed.** Three voters lost their disks, and a listener kept its own. All four were started, as the runbook said for a survivor. The voters founded a new cluster, the listener followed, and its log was cut away.
All four were ready, with no alarm, and every tenant was gone.

**The cause.** In a cold start the gate took the list of voters from the best log of all, but the best log from the voters alone.

**The fix.** While every voter that answers is empty and another member is not, all stay at the gate, forced or not, even once the listener has been stopped. They say to copy its folder to one voter, which the tester found to lose nothing. The documents say so too.

**The test.** `StartGateTest.emptyVotersFoundNoClusterOverAListenersLedger`.

**What it cost.** To give that ledger up, its folder must be emptied and all controllers started again.

**What failed.** The first fix told the operator to restore from the listener's snapshot, and a killed one may have none. It also let the voters found a cluster once the listener was stopped. The same tester found both.

**Not changed.** Voters that all have old disks beside a newer listener start, since a listener may well be ahead by entries that were never committed. That is a start from old disks, which the switches' marks show (K2).

**A second reader** ran the tester's script on the mended gate: all four waited, and the voters still did once the listener was stopped. The run was cut short before the copied folder had started. A voter that restarts after the listener has stopped was not tried; by the code it remembers nothing.

**A bug that it caused**, found by the simulation's seed 9048178. The gate remembered a voter's log too. If the only voter with a log lost it during a cold start, the others waited for ever. Only a listener's is remembered now, and `aLogThatAVoterHasLostMeanwhileIsNotTakenForAListeners` fails without that.

**A second reader** of that change erased no listener's ledger, and its folder, copied to a voter, gave every commit back. But a voter that was already in a cold start forgot the listener's log after one roll call that missed a voter.
It now remembers, and the same run showed that. Empty voters whose `--member` lists lack the listener don't ask it, and found an empty cluster. The listener is then shut out, and its folder can still be copied. [The runs](../runs/lab-runs.md#a-second-reading-of-the-last-four-fixes).
