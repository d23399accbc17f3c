# A busy server without a `mac` got no answers to its ARP (3-N9)

**Found by** a model testing tenant networks.

**How it showed.** Beside 1,500 TCP openings a second, 1 of 100 requests was answered.

**The cause.** The agent's copies of openings passed the same meter as the answers.

**The fix.** From level 7 they have a meter of their own, in both directions (`HostMeter`).

**The test.** `EdgeAdmissionTest.openingsUseUpNoneOfAHostsAnswers`.

**The cost.** One more meter for each attachment that learns, which may send its agent 100 more frames a second.
