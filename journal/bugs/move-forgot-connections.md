# A moved machine's replies were dropped though its client had sent (3-X7)

**Found by** a model testing what we assume of Open vSwitch.

**How it showed.** The reply to a request from after step 1 was lost if the machine moved over 30 s later, or if its new interface was made only after the request.

**The cause.** An entry that has seen one direction counts as half open, and expired after 30 s. And a missing port's packets were dropped above the entry that commits.

**The fix.** From level 7 a closed port's packets pass the tenant's entry, as a renumbered port's do, and are dropped in table 7. In user space the agent's zones keep half-open entries for 120 s (`ZoneTimeouts`).

**What is left.** A client that stays silent for longer is still forgotten. We tried time-outs of two hours on a real tracker, with its clock moved on:

| longer | a reply after an hour's silence | a new connection, after an hour of 10 SYNs a second that were answered and not completed |
|---|---|---|
| neither | dropped | got its reply, beside 600 entries |
| `tcp_syn_recv` | passed if the client had sent twice | got none: the zone was full |
| that and `tcp_syn_sent` | passed | got none |

So the cure lets a trickle of forged SYNs stop all of a tenant's new connections on a switch. Lengthening them only during a move is no better. By Open vSwitch's source, a second place also keeps a connection that its client has closed for that long, so ordinary traffic would fill its zone.

**The test.** `ConnectionOpenersTest.aPortLearnsItsConnectionsBeforeItsInterfaceComes` and `aSecondPlaceRemembersARequestForOverAMinute`. `aSecondPlaceRemembersARequestForAnHour` is expected to fail.

**The cost.** In user space 273 unanswered SYNs a second now fill a zone, in place of 1,092. A new zone takes two more transactions there, and has the daemon read its configuration again.
