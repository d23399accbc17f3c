# Link reports froze the controllers, and a true switch was taken for a clone

**Found by** a tester of [the proof of links](proving-links.md), which had caused both.

**How it showed.** One switch's key sent each controller 12 MiB of link reports, and no tenant could commit for the 20 s that were watched.
And a built-in switch of `9aeba45` lost its identity entry while its agent was down. Its cables were right, but 100 s later it was still taken for a clone, and took no commits.

**Cause.** An early report kept every earlier finding of another instance, for any port number, so they piled up, and each report copied them all.
The new agent drew a new instance, but the links answered with the old one until a survey. A switch that can't ask has no link that places it, so it got no survey.

**Fix.** Only findings of the fabric's links are kept, and of reports that follow each other in a message only the last is handed on.
An agent rewrites answering entries of another instance as soon as it serves.

**Tests.** `WrongLinkTest.anEarlyReportKeepsNoFindingOfAPortThatIsNoLink` and `LinkProofsTest.aSuccessorThatDrawsANewInstanceAnswersWithItBeforeAnySurvey`, which failed without it.
The dropping of reports in a row has no test of its own. The [runs](../runs/lab-runs.md#a-second-reading-of-the-proof-of-links) are recorded.

**Cost.** None was measured. Between the binding and the takeover, the neighbours may still raise a false alarm.

**That left** one neighbour's stolen key, which could have a switch that can't ask taken for a clone. To believe that neighbour less would have let a real clone through.

**The second fix** hears the other neighbours instead. An agent also reports which bound instance has answered on each link, and one such answer places the far switch, as its own question would.
No neighbour has an answer from a clone's instance, so one accuser still stops that. A switch whose only neighbour with an agent is the thief has no other witness, and stays at its mercy.
`WrongLinkTest.oneAgentCannotPutANeighbourOutOfReachThatCannotAsk` fails without it. It costs 15 bytes for each link in an agent's report, and a report from each neighbour when a switch comes blank.

**A second reader** repeated the flood and the lost identity entry on real processes. No other tenant's commit failed, and the older spine took a commit after 5 s. Reading found no break in either mend.

**A second reader** of the second fix found that it [also placed a switch that had found itself elsewhere](placed-by-an-old-answer.md), and mended that.
The README had dropped the switch whose only witness is the thief, and names it again.

**No fix is possible for that rest of K5.** A lying neighbour beside the true switch, and an honest one beside a clone, send the same reports, and the switch itself can ask nobody. The second case must be refused, or a deny is `IN_FORCE` on a clone.
