# A cable that was moved with no agent watching stayed open for good (3-E1)

**Found by** reading the fault model, which had it as an exception, and by a test of [what an earlier fix had left](links-reopened-from-memory.md).

**How it showed.** An agent was killed, its uplink was given to a host, and the next agent only called the link silent. The host got tenants' packets for as long as it stayed.
If the agent had only been cut off from its switch, that ended 13 s after its return.

**The cause.** OpenFlow tells a lost carrier only to whoever is connected. And silence alone must close nothing at a plain restart: a neighbour under `hitless-restart-ovs` forwards, and answers no question.

**The fix.** Switches count each port's changes of carrier: Open vSwitch in `link_resets`, and now the built-in one too. From format level 8, a link's listening entry notes the count, mixed with the interface's id, in the
bundle that closes the link (`CarrierCounts`). An agent that finds a change of which it was not told closes the link at once, and the right answer opens it. That also catches another interface with the link's number.

**What we didn't do.** A note in Open vSwitch's database would need no level. But it can't share a transaction with the tables, and an agent of the release before would leave it stale, so that the next upgrade closed good links.

**The tests.** `CarrierCountsTest`, `OpenVswitchCableTest.theNextAgentClosesALinkWhoseNumberAHostHasGotMeanwhile`, and `KnownCablingBugsIT.theNextAgentClosesALinkThatWasGivenToAHostWhileNoneRan`.

**The cost.** Each change of a link's carrier costs one more write, and each change of Open vSwitch's database one more read.

## A cable that was put back

That fix closed a cable that was pulled and put back too, and a model testing it lost some 40 ms of packets to an agent's start (3-T59).

The agent now reads the counts before its takeover, and asks over such a link as soon as it is master (`TakeoverQuestions`). It waits for 30 round trips to its switch at most, which lengthens a leak by that much. If the right port has answered when it begins to serve, and the count is still the same, the link stays open.
The tests are `CarrierCountsTest.oneThatAnswersDuringTheTakeoverIsNeverClosed` and the one after it. It costs one more reading of the counts at each start.
A first version asked earlier and never waited. It passed in the core, and did nothing on real processes, where only a master hears answers.

A slower answer still finds the link closed. Until it comes, that link looks just like one to a silent host, so a long wait for it is a leak, and a leak counts as worse.
No limit of that wait is right for both: the agent sees the same count and the same silence in the two cases, for as long as the link holds the question.
[Leases, and the built-in switch's knowledge of its cables](../decisions/link-leases.md), have since supplied the missing fact.

## What was tried first

The link then still leaked until an agent was back. On Open vSwitch, [a lease](../decisions/link-leases.md) now ends that, and most of 3-T59 too. What follows is how things stood before.
 A switch by itself can act only on a port's present state, and the host gives it a carrier like any other. That leaves BFD, which we tried by hand on a dummy bridge of Open vSwitch 3.1,
with an entry that outputs only to a live port:

| at the far end | the packet |
|---|---|
| The right switch | passes |
| A host that says nothing | is dropped, once the session has failed |
| A host that sends every frame back | **passes** |

So BFD proves nothing about the far end, and by reasoning, a session that is quick enough to stop a leak drops the packets of a whole link that holds them for a moment, which may be for 10 s. It was not built.

Two more ways were tried by hand, between two such daemons, once each. Neither stops the first 10 s of the leak, and nothing can that waits for silence, since a whole link may hold its frames for that long.

| the link's output needs | leak to a silent host | far daemon paused: drops after | own daemon paused for 14 s |
|---|---|---|---|
| A live port, with the underlay's BFD of 20 ms | none seen | **10 ms** | **drops for about 5 s afterwards** |
| A live port, with BFD of 4 s | 11 s | 9.5 s | **drops for about 5 s afterwards** |
| An entry that expires after 12 s, and that each of the [turned BFD packets](blank-spine-draws-traffic.md) learns anew | 12 s | 12 s | no drop |

A port has one bit of liveness, so a slow session can't run beside the underlay's, and it drops packets of a whole link. The third way has neither fault, and would bound the leak. It was **not built**, and is the one to try next. What it still needs:

- `hitless-restart-ovs` turns its sessions off for up to two minutes, so the entry would expire during an upgrade that now loses nothing.
- The agent takes an entry that it didn't write for drift, and the built-in switch has no time-outs and no learning.
- It covers only links with turned BFD, and neither the host's forged frames nor, by reasoning, a host that sends frames back.

## A move during `hitless-restart-ovs`

A new `ovs-vswitchd` counts from 0, so a cable that was moved while no daemon ran was closed only after 13 s of silence. But Linux counts on. The command now compares those counts, and marks each interface that differs with `external_ids:hitless-lost-carrier`.
The agent closes such a link during the restart, and asks again as soon as that ends. The cost is a round trip for a link that only flapped then.

`RestartScriptTest.aCarrierThatWasLostWhileNoDaemonRanIsMarkedForTheAgent` and `OpenVswitchCableTest.aLinkThatLostItsCarrierDuringARestartIsClosedUntilItAnswers` show the two halves. They were not run together on the kernel's datapath.
