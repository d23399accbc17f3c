# The ledger names the tenures that a switch has missed
<!-- topic: Agents and switches -->

## The problem

An agent binds a numbered port when it sees an attachment added, frees it when it sees the last one go, and notes the tenants that it sees there. That was written when a switch saw every version.
Now only the last version of a wave reaches it, and none while it lags or is isolated. Testers showed both ways of going wrong on Open vSwitch:

- It missed an addition, so a rollback to that version looked like a stranger's, and closed the port to every tenant ([RC1, RC2](../bugs/rollback-to-what-the-switch-never-saw.md)).
- It missed a removal and the next addition, so the port stayed bound to an interface that had gone ([AB7](../bugs/replaced-machine-was-never-served.md)).

A *tenure* is the time for which a tenant has a place, from the commit that takes it. Both bugs are tenures whose beginning the switch did not see.

## The options

All but the last are reasoned.

| option | verdict |
|---|---|
| A tenure's number in every attachment, sent and stored with it | It would be part of every policy, digest, difference and delivery entry. A file that is compiled again would have to carry it over, and the raise would rewrite every slice. It also says only *that* two tenures differ, and not whether the port changed hands between them |
| The ledger says "never written here", and the agent takes the attachment as new | A rollback a week later would be served on whatever machine another tenant has plugged in since |
| The write gives the time of the version that it goes back to | That version may itself follow a rollback that was rightly barred, so a second rollback would get past the bar. Finding the real beginning means walking the history on the deciding thread |
| Make the commit that adds a place again wait for the lagging edge | It mends AB7 by refusing a commit that can be made, and does nothing for waves |
| **The ledger keeps the tenures that a switch may have missed, each with its mark. The switch keeps, for each port, the mark since which it has had its interface** | Chosen |

## The choice

`MissedTenures` notes a place when a commit that is no rollback adds it, and the switch lags, is shut out, or gets a wave that also removes the place. Every write that has the place carries the note, also a restore's.
The ledger drops it once the switch has confirmed a version with that place. So nearly every tenant has none, and nearly no write grows.

The agent compares two marks (`PortPast`). Marks are ordered across restores, and no clock is involved.

| the tenure began | the agent |
|---|---|
| Before the port got its interface | learns nothing from it. The attachment is in doubt, as before |
| Since then, and other tenants use the port | serves it on their interface, as the commit would have |
| Since then, and the port is free | serves it on the last interface, unless that is another tenant's machine or has moved |
| Since then, and the interface has gone | lets the port go to an interface that asks for its number. It does that once for each tenure, or any later stranger would get the port too |

A doubt now bars one tenant (`PortBars`): one entry of table 6 and one of table 0 for each of its attachments. A port that has only barred attachments is closed, and keeps its notes as a free one does. Before, the doubt erased them, and so shut out the interface's rightful tenant later.

Both need format level 13. The first adds to the ledger's state. An agent of 0.9.0 would take a bar's entries out, and serve the stranger.

## Where it meets other features

| it meets | test in `BoundPortsTest` |
|---|---|
| A port that has changed hands since | `norAnInterfaceThatHasComeToThePortSince`, `butNotAnotherTenantsMachineThatIsStillPluggedIn` |
| A restore | `aRestoreBringsBackAnAttachmentThatTheSwitchNeverSaw` |
| A note that is sent again | `aTenureThatHasHadTheOldInterfaceGetsNoOther` |
| A new agent, a reboot and a refill | `aDoubtBarsOneTenantAndLeavesThePortToTheOtherUntilItIsBoundByHand` |
| Going back to 0.9.0 | `beforeTheRaiseADoubtClosesThePortAsTheReleaseBeforeExpects`, and `MissedTenuresTest.nothingIsNotedBeforeTheRaise` |

## What it costs

A wave of several commits has its deletions unpacked once more when it is committed. Each port has one more key in Open vSwitch's database, which is written with its binding.

## What is left

- What was missed before the raise is not known. A tenant keeps its latest 1,024 notes. In both cases the port is closed, and no stranger is served.
- The agent's mark is that of its last order. If an operator binds a port by hand while the agent is cut off, a tenure that began meanwhile gets the new interface, as it would have at the switch's return.
- A rollback to a missed tenure at a port that was first bound later is barred, although the interface may have been the same.
