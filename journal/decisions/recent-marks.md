# Any agent can show that the controllers' disks are old
<!-- topic: The ledger -->

**The problem.** A lost commit was [noticed only by its own switches](../bugs/dark-switch-hid-a-lost-commit.md). The options below were weighed by reasoning, and their rates are computed.

## Telling the agents

| option | |
|---|---|
| Every agent every 5 s, as for a commit that an edge had missed | 1,440 messages a second at 2,400 switches, and ten times that at 24,000. In a small fabric the last 5 s stay unknown |
| The answer to a commit waits until an agent has synced its mark | It would be exact, and would put a switch's disk on the path of every commit |
| **Two agents every 25 ms, in turn** | Chosen. It costs 80 messages a second for each controller at any size. The hold hears most agents, so it is enough that many know |

## When the hold ends without a switch

We first built a skip of the versions whenever it does. But a loss of power beside a dark switch is an ordinary fault, on whole disks, and versions are promised to be gapless then. The simulation's judge failed at seed 14, and the load audit
makes the same check. An agent that has kept a mark, and agrees with the ledger, says that nothing was lost before the last moment in which it was told. So the versions skip only if no such agent is heard. The alarm comes in both cases.

What is left needs most disks to be old, and every agent that is heard to have missed every lost commit. A silent switch that then returns with its tables or its agent's disk is quarantined.

## Which silent switches to give up

| option | |
|---|---|
| Any few, after a time | If only the controllers have rebooted, that closes links which carry packets, in order to take commits. Packets come first |
| End the hold, and leave their links open | A silent edge may stamp a lost version, which a refilled switch would serve with older rules |
| Only those whose neighbours are all blank | One spine that kept its power would keep a whole site empty |
| **When more switches are blank than would lose an open link** | Chosen. Most switches must have been heard, and the wait of 20 s lets a dark switch be isolated first |
