# An agent never noticed that its switch's host had lost power

**Found by** a tester, who read that an OpenFlow connection over TCP has no keep-alive.

**How it showed.** A built-in switch in a network namespace lost its cable and was killed, and a new one came up at the same address. One run of each build:

| the switch | served again, before | now |
|---|---|---|
| hangs for 7 s, and is then off for 1 s | not in 45 s | 0.3 s after it listened |
| dies at once, and is off for 34 s | 20.8 s after it listened | 0.3 s |

With a hang of 3 s, or off for 27 s, the earlier build was back within a second too, because it happened to send something just then.

**The cause.** The agent asks no question while the last is unanswered. If the host had acknowledged them all, nothing more was sent. If not, TCP tried again at ever longer intervals.

**The fix.** The connection has TCP keep-alives every 2 s, which a host that is back answers with a reset. They are not sent while anything is unacknowledged, so the agent also gives a TCP connection up after 15 checks
in a row, or 12 s, without a word from the switch (`Silence`). A bundle gets another second for every 1,000 entries. That is as safe as an agent's death: the next connection's role shuts the old one out.

**The tests.** `SilenceTest`, of which the two first fail without the fix. No test in CI shows that this connection has keep-alives.

**The cost.** A switch over TCP that hangs for more than 12 s is read again when it wakes. One that is back sooner can still wait for TCP's next try, some 6 s at most on a fast network. Unix sockets are as before.

**A second reader** paused built-in switches over TCP for 9 to 35 s, and an agent for 20 s, under commits. Only the pauses of 15 and 35 s ended a connection; one of 22 s did not, probably because a write was under way. No packet was lost, and commits went on within 3 s.
A commit of 60,000 rules that took a minute kept its connection too.
