# A moved machine's replies were dropped though its client had sent (3-X7)
<!-- topic: Bugs -->

**Found by** a model testing what we assume of Open vSwitch.

**How it showed.** The reply to a request from after step 1 was lost if the machine moved over 30 s later, or if its new interface was made only after the request.

**The cause.** An entry that has seen one direction counts as half open, and expired after 30 s. And a missing port's packets were dropped above the entry that commits.

**The fix.** From level 7 a closed port's packets pass the tenant's entry, as a renumbered port's do, and are dropped in table 7. In user space the agent's zones keep half-open entries for 120 s (`ZoneTimeouts`).

**What is left.** A client that stays silent for longer is still forgotten. A time-out of hours would let a few unanswered SYNs a second fill the zone. Open vSwitch's source shows that lengthening only `tcp_syn_recv` would spare those, but not SYNs with forged sources, which are answered.

**The test.** `ConnectionOpenersTest.aPortLearnsItsConnectionsBeforeItsInterfaceComes` and `aSecondPlaceRemembersARequestForOverAMinute`. `aSecondPlaceRemembersARequestForAnHour` is expected to fail.

**The cost.** In user space 273 unanswered SYNs a second now fill a zone, in place of 1,092. A new zone takes two more transactions there, and has the daemon read its configuration again.
