# A late controller finally refused valid commits (FS3, 11-N31, RC4)
<!-- topic: Bugs -->

**Found by** models that tested release 0.9.0, at full size and on real processes.

**How it showed.** While controllers and agents were upgraded together, nine commits were refused over attachments whose removals had been sent over 3 s earlier. In another test a commit with 10 s was refused after 7.8 s. It had been sent 0.6 s after its controller's pause.

**The cause.** Only [the holder's owner was asked](overtaken-removals.md) for a removal. It knew nothing of one that waited in a line, that had been turned away before its queue, or whose caller took over 3 s to repeat it. Nor did it remember an edit or a deletion that it had turned away.
In the second case, whatever was read within a second of a stall was dated back by the whole stall, and its refusal counted from then.

**The fix.** Each controller's API tells its core of a commit that may remove something, before that commit waits for anything and again at a 503 (`CommitNotices`). The core remembers it for 20 s (`HeardCommits`). Of a commit that was turned away unread it remembers the token.
From level 14, a query that the holder's owner can't satisfy goes to each running controller in turn. The ledger tells which of those commits have an outcome by now.

A request is dated back only if its socket has not been found empty since the stall. One that is dated back ends with a 503 at its deadline, and its repeat has its whole time.

Our first version failed seed 22: a true conflict with a time-out of 6 ms got 503s for ever, since asking took that long. The usual time of asking now counts as the commit's own work.

Our second version failed seeds 1640, 1945 and 2155. Two tenants' commits each awaited the other's removal, and took all the room, so neither removal got into its queue, and all got 503s for ever.
After 5 s, the wider search is now left out if the holder has a commit that awaits an attachment too. `butTwoTenantsWhoseRemovalsStayOutsideDoNotWaitForEachOtherForEver` fails without that. Leaving it out at once would refuse busy tenants' successors in any overload.
Commits with less than 5 s never get that far, and the removals must then get in while those are back with their callers.

| option | why not |
|---|---|
| Remember for longer at the holder's owner | It never sees most late removals, and forgets the rest when its shards move |
| Have each controller send its late commits to their owners | It adds messages just when they are overloaded. A question costs something only when there is a conflict |
| A 503 for every conflict while any controller is behind | True conflicts would wait for every busy minute, and a removal's caller can be late after the controllers have caught up |

**The tests.** In `OvertakenRemovalTest`: `itWaitsForARemovalThatIsHeldUpAtAnyController`, `soItDoesIfThatIsADeletion` and `itWaitsIfACommitThatCouldBeTheHoldersWasTurnedAwayUnread`. Three more show that true conflicts are still reported.
Also `LateCommitTest.aCommitThatWasDatedBackIsNotRefusedAtADeadlineThatMayBeTooEarly` and `StallClockTest`.

**The cost.** A commit that deletes something makes one more task for the deciding thread, and up to 32 MiB of them are kept. A true conflict takes one more message for each controller. It gets 503s for up to 20 s after overload has turned its holder's token away, or after a removal of that attachment, or a file of its holder, was given up without an outcome.

**What is left.** A controller that dies forgets what it has heard. A commit that itself waits for another tenant's attachment is not waited for. A removal that passes its own machine's arrival removes nothing, as with any two commits of one tenant that are under way together.
