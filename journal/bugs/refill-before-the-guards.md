# A switch that was off forwarded what a new guard denies (3-E7)

**Found by** a model testing the fence.

**How it showed.** A guard was added while a switch had no power. On its return 41 to 70 denied packets passed, of about 1,000 a second.

**The cause.** Its agent refilled it from memory, and could hear a survey only afterwards.

**The fix.** Such a refill includes two entries that deny all in the guards' table (`EntryHold`). The first survey replaces them with the guards. They also go after two checks with no stream
to a controller, or six with no survey, since a switch must come back without one. Packets in transit, ARP and DHCP are not held.

**The test.** `RefillTest.noPacketEntersBeforeTheGuardsThatCameWhileTheSwitchWasOff`, and `withNoControllerPacketsEnterSoonEvenUnderAnotherAgent` for the way out.

**Tests that changed.** No switch can both forward at once with no controller and wait for the guards. Three tests of a refill without controllers now let the two checks pass.
One in `OpenVswitchTest` allows those two entries at the hello, and none after the survey.
The simulation counts a switch as not yet refilled while it drops by those two entries, from the loss of its tables until it has answered a survey. Its limit of 2 s stands.
A model that checked these changes found that this excuse has no limit of time, so `aControllerThatSendsNoSurveyIsWaitedForSixChecks` holds the longer wait to its bound.

**The cost.** Its hosts can send again only after the survey: up to 1.6 s later with no controller, and 4.8 s in a held cluster. If the agent dies meanwhile they wait for the next, as if it had died in the refill. A switch that reaches no controller still forwards without the guard, and `guard status` names it.

## With no controller, the neighbours know

That last case needs no controller. Until its first survey the agent asks over each open link for the revision of the neighbour's newest guard. If that is newer than its own, no packet enters until a survey has come, however late the answer is.

To wait for a survey in every case would have been simpler. But then a restart of Open vSwitch during an outage of the controllers would cut all its hosts off, [which was a bug](running-agent-leaves-switch-dark.md), though no guard had changed.
The frames need no format level, since agents of 0.6.0 ignore them. The test is `UnprovenLinksTest.withNoControllerItLetsPacketsInUnlessANeighbourHasANewerGuard`.

In a lab on Open vSwitch, a leaf came back after its controller had been killed. With a guard added meanwhile 0 of 5 denied datagrams passed, and with none all 5 did.

A switch that hears neither a controller nor a neighbour's agent can't tell this from a restart with no new guard, and forwards as it would if it had only been cut off. If a link opens after the wait has ended, packets pass it until the neighbour has answered.

## No time limit, unless it was cut off before

That still left a guess. A switch went off, a guard was added, the controllers failed, and the switch came back and forwarded without the guard, unless a neighbour's agent happened to know it.

| option (reasoned) | verdict |
|---|---|
| Always wait for a survey | A restart of Open vSwitch during an outage of the controllers cuts off all its hosts (3-T15) |
| Wait until a neighbour says that it has no newer guard | The neighbour may have been cut off before the guard came, so its word is no fact |
| Wait for a survey, unless the agent had seen its controllers go before | Built, and **failed** seed 2. That trial cuts the controllers off and restarts the switch in one instant, and a silent stream is missed only after 3 s |
| Keep listening to the controllers while the switch is off | It would be exact, but needs a new kind of stream. Not built |
| **As the third, but a restart of under 5 s counts as cut off too** | Chosen |

So a longer absence no longer turns a switch that would have got the guard into one that forwards without it. A switch counts as cut off if fewer than half of the streams that had brought a survey are left (`Streams.guardNews`), or none has come yet.
Streams that the agent ends itself don't count, since it does that when a switch loses its power and falls silent. The wait outlasts further reboots and a new agent. It used to end if only the OpenFlow connection broke.

**The cost.** If the controllers fail during a longer absence, or hang just before it, its hosts wait for them. They always did after a reboot of the whole machine.

**What no fix can reach.** A switch that was cut off before its restart sees the same whether the controllers are dead or are adding a guard behind a partition. In the first case it must forward, and in the second it was forwarding without the guard anyway.

**The tests** are `RefillTest.norIfTheControllersHaveGoneMeanwhileHoweverOftenItReconnects`, the two after it, and `anotherAgentGoesOnWaiting`, which used to assert the opposite. `OpenVswitchTest.oneWhoseControllerFailedDuringALongerAbsenceWaitsForTheGuards` has real daemons.

## A guard that is added during a short restart

It was missed if the controllers were lost within those same five seconds, and no neighbour knew it.

| option (reasoned) | verdict |
|---|---|
| Wait for a survey whenever a controller was still heard after the switch had gone | A failure of the controllers during a restart would cut the hosts off, though no guard had changed |
| Tell every stream of the newest guard before its hello | An agent that waits to succeed another would need a countersignature for it, at every upgrade |
| **Listen while the switch is off, and tell only of a guard that has just been added** | Chosen |

No new kind of stream was needed, since a successor's streams also stay open before they claim a switch. Once a reconnection has failed, `AgentLifecycle` opens such streams for the rest of the five seconds.
A controller tells them a guard's revision when it is added, and for ten seconds afterwards. `EntryHold` takes that as it takes a neighbour's word. Agents of earlier releases skip the field.

**The cost.** One more handshake with each controller for a switch that is away for more than a moment.

**The tests** are `OpenVswitchTest.soDoesOneThatHearsOfANewGuardDuringAShortOne` and `GuardApiTest.anAgentWhoseSwitchIsOffHearsOfANewGuard`.

A controller that fails before those streams are open has told nobody. The switch is then like one that was cut off just before the guard came, and `guard status` names it.
