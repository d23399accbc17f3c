# Wrong cables, swapped agents and blank clones went unnoticed (K4, K5, K17)

**Found by** the review of `9aeba45`.

**How it showed.** With two cables swapped, packets left by another host's port, and a refused commit's rule delivered one. With two new switches' agents swapped,
one tenant's packets reached another. A blank clone confirmed denies that no packet saw. Each time the answer was `IN_FORCE`, and there was no alarm.

**Cause.** Nothing looked at a link.

**Fix.** An agent [asks over each link](../../docs/fabric.md#which-cable-is-which), and an entry in the far switch turns the frame back with its own port and instance.
A wrong port closes the link at the end that asked. A wrong instance, in answer to a question from after the binding, shows a clone. Controllers keep the findings in
memory only, and judge them against the ledger as it is, so a corrected fabric or cable ends them with no command.

**What was turned down,** by reasoning alone.

- *A keyed frame from agent to agent,* as the review proposed. It says nothing while the far agent is down, which is just when a clone gets in, and a recorded one can be played again.
  A random number that comes back needs no key: only what is on that cable can know it.
- *The cluster's id in a port's address.* Switches join a new cluster one by one, and would close good links meanwhile.
- *Recording a clone in the ledger on a neighbour's word.* One stolen key could then take its spines out of service until an operator came.

**What failed.** The answer first had the whole instance as its destination. The lab, which reads a tenant's number from any entry that writes a destination, counted
those entries as leftovers. Other tools may read them so too, so the answer now has zeros there and only 16 bits of the instance. One clone in 65,536 gets past that.

## What is left

- **A host on a link's port.** Until it forges a frame, it differs in nothing from a cut cable, and a forged frame is the same as a true one. So only silence, or the port going down, could close that link.
  But a cut cable can be mended while the agent is dead, a switch can't open a link by itself, and promise 4 lets no dead agent cost a packet. The port's state is not read for the same reason. There is an alarm, and the link stays open.
- **A link that has never answered** could start closed. It doesn't, by choice: a blank switch can't know which of its links once answered, and must forward within 5 s whatever is at their far ends.
- **A cable that was just swapped** leaks until the next question, for up to 2.4 s, and for as long as the agents at both ends are down. To close that, every packet would have to carry a proof.
- **A clone whose neighbours' agents are all down** hears nothing, like the original after a reboot with its cables cut. Holding its commits for ever would hold those of such a switch too, so they wait 2.4 s at most.

**Tests.** `LinkProofsTest`, `OpenVswitchCableTest`, `WrongLinkTest` and `KnownCablingBugsIT`. The last two keep a test of K5 and of K4 that is expected to fail.
The simulation carries the questions through all its faults, so a link that is closed wrongly shows as a dropped packet. None of its faults moves a cable, and an answer that is held up is lost there, never late.

**Without the fix.** Another reader took out 30 of its lines and conditions, one at a time, and `LinkProofsTest` or `WrongLinkTest` failed for 23. Six more now fail four new tests: that a blank switch says it is blank, and early;
that it is pending for commits that leave it alone, until it falls silent; that a corrected fabric ends the alarm; and that a switch whose own cables are swapped is written to. The last, the voiding of a question
when another instance is bound, changes nothing, since a new question replaces it at once. With no link closed and nothing held back, `OpenVswitchCableTest` failed, and so did the four tests
of swapped cables, swapped agents and a clone in `KnownCablingBugsIT`: three on a packet at the wrong host, and one on `IN_FORCE`.

**Cost.** Two entries for each end of a link, and from each end a frame of 60 bytes and its answer every 2.4 s. That was not measured at full size. A blank switch's commits wait for one answer,
or up to 2.4 s if none comes. A leaf whose only uplink is in the wrong port takes no commits.

**A second reader** blanked switches twice in a row and at both ends of a link, deleted an identity entry, and restored an older backup, on both kinds of switch, and paused a built-in one.
No link was closed, and no question reached a host. But one agent's reports could freeze the controllers, and a switch of the release before could be taken for a clone: [both are mended, but for one case](link-reports-and-false-clones.md).
