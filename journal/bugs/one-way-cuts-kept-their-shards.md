# Controllers behind a one-way cut kept their shards (TR1, TR2)

**Found by** a tester who ran five controllers, with a firewall between real processes.

**How it showed.** With the peer ports of two controllers blocked from outside their site, they kept 24 of 60 shards, and the other three answered 503 for those tenants (TR1).
A leader that could not dial the others' peer ports kept the lead and its shards, and every controller said that it was ready (TR2).

**The cause.** A controller counted as unreachable only if it heard nobody at all, and these two heard each other. No symptom said that the others don't hear a controller, although their heartbeats show it.

**The fix.** A controller is unreachable if it hears none of the majority that the judge is in touch with. One that most others don't hear is `unheard`, and is treated as cut off.
That must last for 1.5 s, since it is true for a moment after every start and pause. A follower turns callers away once neither it nor anybody that it hears has heard the ledger's leader for 5 s.

**The tests** are `HealthMonitorTest.twoOfFiveThatHearOnlyEachOtherLoseTheirShards`, `aLeaderThatNobodyHearsMakesWayAndOneThatAThirdHearsDoesNot` and `ReadinessTest.aFollowerWithNoWayToTheLeadersPeerPortTurnsCallersAway`. All failed first.
