# Agents dropped a member that had been moved

**Found by** a tester of the operator's tools, who followed the documents.

**How it showed.** After an added member had moved, its switches were relayed for good. With all three moved, agents redialled without end, and every commit was refused as `SWITCH_UNREACHABLE`.

**Cause.** The documents gave `--moved` only to the others. So the member told agents the address that it was added with, and an agent drops a controller that disowns the address at which it was reached.

A second tester then showed the same loop with no move, in the release before too. Three founders each spelt their own address otherwise than the others did, and about 100 streams ended each second.

**Fix.** An agent keeps an address that its controller disowns while another controller names it. From such a list it takes only the addresses that another has named too. The documents now give the member `--moved` too, and without it the member logs a warning.

**Tests.** `StolenControllerTest.aControllerThatDisownsTheAddressWhichAnotherNamesIsNotDropped` fails without it.

**Cost.** A removed controller is dropped only once a second says so. Where one of two is removed and has exited by then, the agent goes on dialling its address, as it does that of one which was dead at its removal.

**What failed.** At first a member whose `--member` disagreed with the ledger named no controllers at all. It can't tell a move from another spelling, and both testers showed the harm: with `localhost` for `127.0.0.1`, agents never learned of new members,
and one death left every switch unreachable, which the release before survived. That is undone, and `MemberWatchTest` keeps it so.

A third tester broke the first form of the agent's fix in two ways. The last list of a removed controller still counted, so that agents learned of no newcomer. And an agent kept two links to one controller, whose streams replaced each other.
`theListOfARemovedControllerKeepsTheAgentFromNoNewcomer` and `aSecondAddressOfOneControllerIsDroppedOnItsWord` fail without their mends.

## What was left

A fourth tester let one of two founders spell both addresses otherwise, and 165 streams ended in 5 s, against 1,753 at the release before (U12). To the agent the other founder then looks removed.

**A second reader** reran the cases of the move and of the spellings on the mended agent, and all passed. U12 also shows with three founders, once one of the two that agree is dead and the agents restart:
143 streams ended in 5 s, and commits took up to 2.9 s. At the release before, those three made every switch unreachable with no fault. [The runs](../runs/lab-runs.md#a-second-reading-of-the-last-four-fixes).

## The fix of U12

It took no names in the list, since each certificate says who answered. The agent notes that for each address. Of two addresses of one controller it keeps the one which that controller names, and dials the other again only once some list has changed.
A controller's only address is dropped on two controllers' word, and never on its own.

**Tests.** `aControllerThatSpellsEveryAddressOtherwiseIsNotDropped`, which has lost its mark, and `aSecondAddressThatWasDroppedIsNotDialledAgainForTheSameList`.

**Cost.** None beyond the one above.
