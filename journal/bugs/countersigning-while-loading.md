# A controller that loaded its ledger voted, and did not countersign

**Found by** a comparison of `chaos` at scale 0.1, seed 8103, with `9aeba45`. It came with [the fix of K12](second-controller-vouches.md), and [the first mend](countersigning-while-warming-up.md) left it.

**How it showed.** 406 commits were wrongly refused, against 21 at `9aeba45`. 264 of them came within 18 s, most as time-outs that named healthy switches, while one controller served, one was down, and the third was starting.
Agents logged 298 times that they didn't obey the one that served. Rebooted switches stayed blank for up to 15 s after their agents served. With vouching taken out of the agents, 34 were refused. [The runs](../runs/lab-runs.md#seed-8103-on-both-builds).

**Cause.** A controller counts towards the majority once its start gate is open. The first mend took that for the moment at which it has loaded the ledger, which on busy cores comes 10 to 30 s later.
Until then its peer port was closed, and a signature needs a read of that ledger. So the controller that served had a majority and nobody to vouch for it, and its agents' leases ran out.

Also, the others hang up on a starting controller every 1.5 s, and that ended the challenges which were under way. A cold process on busy cores can take longer than that over each. This was read in the code; the run doesn't show it apart.

**Fix.**

- The peer port opens with the gate.
- Until it has loaded, a controller calls the roll of the voters after each challenge, and asks for their whole lists of revoked certificates (`RevocationPoll`). It signs only if a majority answers in its own term, with a leader that has caught up,
  and neither they nor it list the certificate. Challenges that come during one roll call share the next. No message has changed.
- A connection on which nothing was ever heard is closed only when its calls have ended, which takes 5 s at most.

**Tests.** `AgentsHearOfRevocationsTest.aControllerThatVotesCountersignsWhileItLoadsTheLedger` and `PeerLaneTest.aSignatureThatIsUnderWayOutlastsTheRedialOfASilentController` fail without the fix. `RevocationPollTest` has the answers that prove nothing.

**The rerun.** 5 and 18 were refused in two runs, and no agent logged that it lacked a voucher. The seed still fails: most of those commits had waited through slow restarts, and then met a switch that was down. The second run also dropped 46 probes (U7).

**Cost.** While it loads, a controller takes the other voters' word for what is revoked, as its ledger port already does. So it can sign for a certificate whose revocation no voter that answers has applied yet, or admits to,
and that no earlier roll call told it of. That ends when it has loaded, and is a case of K12 (`RevocationPollTest.norDoesAThiefThatSaysItLeads`). An honest leader beside a dead voter says just the same. A signature then takes up to a second if a voter is silent. There is none while the leader itself is still loading.

**Turned down**, by reasoning: signing by the controller's own list, which may be from an old disk; and searching the log that is yet to be applied, which needs a second reader of records beside the ledger.

**A second reader** got no signature for a revoked certificate from a controller that loaded its own, an old or an empty disk. A revocation during the loading shut the port to its holder at the next roll call, within about a second.
Commits succeeded after two controllers were killed. But the test of the loading leaves calls waiting, whose threads throw once the port has closed. That could fail the next test in the same JVM, and such an answer is now dropped. [The runs](../runs/lab-runs.md#a-second-reading-of-countersigning-while-loading).
