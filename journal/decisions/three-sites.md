# Five controllers on three sites
<!-- topic: The ledger -->

## The problem

Three controllers on one site bear neither the loss of that site nor a reboot beside a dead machine. Nobody had run five that are apart. Reading the code showed two faults:

- Before it stood, a silent leader's successor waited 500 ms for the voter that had gone with the same site. Ratis's own timers ran out first, and those can split the vote.
- A pre-vote was given up after 125 ms, so voters that far apart could elect nobody.

## Options

| option | verdict |
|---|---|
| Tell operators to raise `--election-timeout-ms` | It was the advice. All must agree on it, and it is wrong after every change of the network |
| Change Ratis's time-outs as the round trips change | Not built. The start gate outwaits a forgotten vote, which needs one fixed voting window on all members |
| **Keep the window, and add measured round trips to each wait before it** | Chosen |

Every member already calls the roll once a second, so `RoundTrips` costs no message. It takes the quickest of a voter's last eight answers, because load makes some answers late and only distance makes all of them late.
The farthest voter's figure then counts: twice before a leader is given up, once more for a pre-vote, three times for a handover, and five times before Ratis's own timer starts. On one site that adds a few milliseconds.
The successor now stands as soon as a majority misses the leader and the other answers are overdue.

Heartbeats between controllers go one way, so their gaps don't grow with distance, and `--silence-ms` is unchanged.

## Numbers

`sites`, at the smallest scale, 8 commits a second and 20 ms between sites, on four cores that were too few for five controllers. One run. Every promise was kept, and no commit was refused.

| what fell silent for 7.5 s | elections | slowest commit |
|---|---|---|
| The leader's site, of two controllers, twice | 1 each | 1.8 s |
| The leader's site, of one | 1 | 1.0 s |
| Another site, of two | 0 | 1.1 s |
| The leader's site, of two, while a third controller was down for its upgrade | 1, and a handover 1.4 s later | 6.7 s |

The last row has only two voters running, so it waits for the restart, and then needs [the proof of an intact disk](promises-in-memory.md). The only other changes of leader were the upgrade's two handovers.
`SitesTest` elects and replaces a leader over 130 ms.

**A second run needed 2.2 s for one of those elections.** Ratis forgets the leader whenever its own timer runs out, and the quick election then had nobody to replace. It now remembers the leader for the rest of the term
(`ToleratedSilenceTest`). Why Ratis's own elections took so long was not traced. A third run again had one election for each loss of the leader's site, with slowest commits of 1.0 to 1.9 s, and 6.6 s in the upgrade.

An append took about 150 ms in the first two runs and 110 in the third, where a follower's needs two round trips. The relays shared the four cores, so these are not figures for real sites. No run had the peak's load.

## Limits

The lab's clients and packets cross sites without delay, and a lost site's switches stay up. A round trip must fit into the voting window of 400 ms.
