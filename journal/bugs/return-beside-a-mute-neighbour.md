# A mute neighbour kept its link to a returned switch closed, and nobody knew (9-T8)
<!-- topic: Bugs -->

**Found by** [seed 81009 of the load audit](../runs/second-look-at-0.8.0.md#the-load). A leaf returned while a spine's agent was dead, and all packets between the two were lost until that agent was back.

**The cause.** The spine had closed the link for the isolation, and only its agent can write to its tables. A closed link still answers questions, so the leaf's agent reported it as proven.

| who | counted on the link | now |
|---|---|---|
| The underlay, and `switch isolate` | No, since the spine had yet to confirm the opening | The same. The simulation's `ISOLATION` trial now walks the routes beside such a neighbour |
| A commit that begins to use it | No. It waited, and was refused | The same |
| The compiler | Yes, so a file's commit could be refused although another way was open | It takes the link for dead |
| A drain | Yes, as another way | It takes the link for down |
| `link list` and the alarms | It was shown as up | It is `AWAITS_AGENT`, with an alarm after 3 s |

The tests are `ReturnBesideAMuteNeighbourTest`, and `IsolationMeetsOthersIT` on Open vSwitch.

## What is left

Rules that cross the link still lose their packets until the agent is back. Their path has been cut since the isolation began, and stays cut for that much longer. All of these options are reasoned.

| option | why not |
|---|---|
| Keep the switch isolated until every neighbour can open its link | Those packets are lost all the same, and all others of its hosts too. One mute spine would keep out every leaf that reboots |
| Before a planned reboot, have the switch close its own ends in place of its neighbours | It leaves dark switches as they are. And a real reboot loses the carriers, at which the neighbours close their ends anyway |
| Let a frame with a key open the link, by a learned entry | Only Open vSwitch learns, so the simulation can't show it safe. Every closing would also have to delete what was learned, which is how [9-T6](lease-kept-a-closed-link-open.md) mixed packets |
| Close a link by changing a bit that its frames must carry, which the switch is told only when it is right | It needs no agent at the neighbour and no learning. But a neighbour that was mute all along keeps the old bit, and a switch that misses a return has the right bit at the next isolation, so the ledger would need each end's bit. It changes every frame on every link, and doesn't open a link that lost its carrier |
