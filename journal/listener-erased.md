# Empty voters erased the last copy of the ledger, at a listener

**Found by** a tester, who followed the runbook.

**How it showed.** Three voters lost their disks, and a listener kept its own. All four were started, as the runbook said for a survivor. The voters founded a new cluster, the listener followed, and its log was cut away.
All four were ready, with no alarm, and every tenant was gone.

**The cause.** In a cold start the gate took the list of voters from the best log of all, but the best log from the voters alone.

**The fix.** While every voter that answers is empty and another member is not, all stay at the gate, forced or not, and say whose snapshot to restore from. The documents say so too.

**The test.** `StartGateTest.emptyVotersFoundNoClusterOverAListenersLedger`.

**What it cost.** To give that ledger up, its folder must be emptied. What the listener's log has after its last snapshot is kept on its disk, but no command restores it.

**Not changed.** Voters that all have old disks beside a newer listener start, since a listener may well be ahead by entries that were never committed. That is a start from old disks, which the switches' marks show (K2).
