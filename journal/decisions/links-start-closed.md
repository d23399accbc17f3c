# A link is closed until it has answered, and the ledger need not know (K4, K5)
<!-- topic: Agents and switches -->

**The problem.** [The proof of links](../bugs/proving-links.md) closed a link only on a wrong answer, and a host gives none. On real processes at `5b814263`, a mistyped port in a fabric edit sent
10 of 10 packets to a stranger's host under `COLLECTED`. A host that was plugged into a link's port could forge a tenant's tag. An uncabled clone confirmed a deny as `IN_FORCE` while the neighbours' agents were down.

**The rule.** From format level 6, no link and no blank switch counts until a link has answered.

- A new link starts closed, and so do all links of a blank switch. A link that loses its carrier closes. The right answer to a question from after that opens it.
- A blank switch is *unplaced* until one link opens. It is refilled at once, so that its local traffic flows, but the controller holds back its confirmations and then writes again.
- A commit that would begin to send over a closed link waits, and is refused with the port's number. One that already used the link goes on: that is a cut path, and a deny must still come into force.

## Where the proof is kept

| option | cost | why not |
|---|---|---|
| The ledger records each link's first proof, and a survey reopens it after a reboot. This was the plan | 80,000 link ends in batched records at full size, and a new stored set | It opens a link on the strength of an answer from before the reboot, and a switch that is powered off is just when cables are moved. The far switch's tables answer without an agent, so a new proof takes one round trip |
| Leave an unproven link's entries out | None | The entries would then stand both for the controller's trust and for the agent's proof. An agent with no controller could not know whether it may open the link |
| **The switch's tables**, with the entries that already close a wrong link | No record, no sync, and nothing on a commit's path but one lookup in a map that is mostly empty | Chosen |

These were weighed by reasoning, and only the last was built. The closing entry's metadata says "unproven", and the listening entry's says whether the switch is placed, so a new agent carries on with no controller.
An upgrade finds no closing entry, and so takes open links as proven. A switch with no links is exempt.

**The far end.** Each end opens by itself, so an open end doesn't show that packets get through. A closed end therefore answers with one bit of its address cleared. A commit that begins to use a link
must write to the sending switch, so that one agent's word is enough, and no controller has to remember anything about a dead one.

**Waiting for the next question cost 0.8 s** whenever both ends came up together. The first try had a closed end copy each question to its agent as a hint. That told the far end nothing when this end opened,
and in the simulation, whose agents all had the same secret, the copy passed for a wrong answer (seed 10). Now an end sends a *prompt* when it begins to answer and when it opens: an answer to no question, which only makes the far agent ask.
Three are heeded in each check.

**Wrong guesses.**

- That an answer may count only for the last question. A link with a round trip above 0.8 s would then never have opened. Any question since the link closed now opens it.
- That it was enough to wait while a switch is unplaced. Its confirmations would have counted as soon as its agent died, since that ends the wait.

**Silence still closes nothing.** While Open vSwitch is upgraded, its kernel cache forwards and no question is answered. So a cable that is moved to a host while the agent is down stays open, with an alarm.

**What could not go.** The 2.4 s wait and the flag `early` serve level 5, at which this release must run beside the one before. The neighbours' testimony serves switches that can't ask.

## Evidence

- The three experiments above, repeated on real processes: 0 of 10 packets leaked and the commit was refused, the forged frame reached nobody, and the clone's deny was refused.
- `UnprovenLinksTest` runs all of `CablingChecksTest` again after a raise, and has the new cases. `WrongLinkTest` has the controller's side.
- The simulation unplugs cables, checks that no link opens before it has answered or stays open without carrier, and has a trial of commits while cables are out. A closed link excuses a dropped packet only after a reboot, a lost carrier or a foreign write. Four bugs are planted.
  The storm alone did not catch a commit that uses a closed link, in 60 seeds, which is why the trial exists.

**Changed tests.** The built-in switch now loses its carrier when a port is unlinked. So `KnownCablingBugsIT` cuts one end where it plays the cable, and waits for the link to close before it forges a frame, which is no longer expected to get through.
`CablingChecksTest` now says that it is at level 5. The clone of `WrongLinkTest` reports as an agent of level 6 does, and the test is no longer expected to fail.
