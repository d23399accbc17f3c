# A controller that warmed up voted, and did not countersign

**Found by** a tester. It came with [the fix of K12](second-controller-vouches.md).

**How it showed.** One controller was dead and one warmed up. The third had a majority, but an agent that had just restarted did not obey it, and commits on that switch were refused for 8 s.

**Cause.** A controller votes once it has caught up, and opened its peer port only after the warm-up.

**Fix.** The port opens at the catching up. Until the controller joins it shows no sign of life there, so to the others it is as absent as before. They send only their challenges over such a connection.

It votes sooner than that, so [this was not enough](countersigning-while-loading.md).

**Turned down**, by reasoning: ending the warm-up when a member is lost. Two controllers can warm up at once, with none lost.

**Test.** `AgentsHearOfRevocationsTest.aControllerThatWarmsUpCountersignsAndTakesNoOtherPart`. The tester's script passes too.

**Cost.** The others redial a silent connection every 1.5 s. A challenge that is under way then is lost, and the agent repeats it a second later.

**Other states**, by reading. A controller that is handed over, leaving or judged unfit still signs. One whose deciding thread is stuck, or whose peer port is cut off, votes and does not sign, but its own stream vouches to every agent that hears it.
A countersignature waits behind a large write on a slow path. If the lease ends meanwhile, the write waits for the next one.

**A second reader** asked a controller for signatures from its start on, after it had been down while another was revoked. It signed for a good certificate while it warmed up, but never for a revoked one, for a revoked caller, a stranger or an agent, or without a majority. An upgrade from `9aeba45` with warm-ups, and one step back, lost no commit and no probe.
