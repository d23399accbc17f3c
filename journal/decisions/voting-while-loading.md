# A member that has the log votes, and can be elected, while it loads
<!-- topic: The ledger -->

**The problem.** On a release day the leader was killed while another controller was restarting, and there was no leader for 11 s, though both survivors' gates were open. Reading the code showed two ways in which loading held up an election.

1. A member never stood while its state loaded. If it had the better log of the two, the other couldn't win either.
2. The gate opened when Ratis handed the member's own first entry to the deciding thread. Only 64 MiB may wait there, which at the peak is a few seconds of log.

**The fix.** The answer to a proposal now says where it was committed, and the gate opens once that entry is on this member's disk. A leader of 0.2 says nothing, and the gate then opens as before.
A member that is loading stands after three election time-outs without a leader, so that the others get their chance first.

**A wrong guess.** We expected the usual handover to take it from there. `SlowLoadingTest` hung instead: Ratis lets a new leader neither append nor transfer until it has applied its whole log.
Such a leader does replicate, so it now sends the request to stand directly, to a fit voter that has caught up.

**The test** blocks a member's deciding thread for good behind 70 MB of log, commits a record that only it and the leader have, and kills the leader. The third member must read that record.
