# Repeating a commit by its id, and hedging without running dry
<!-- topic: Overload and recovery -->

## The problem

A retry, a hedge and each resending between controllers carried the whole change. A commit that waited for a switch was
sent to its owner again every two seconds. And one budget paid for every hedge, so guesses on a slow cluster
left too little for the calls that a paused controller held.

## By id

An id alone is not enough: another change under a used id must get `REQUEST_ID_REUSED`, and not the first one's outcome.

- **A lookup by id, then the whole** needs no new field, but is right only for ids that the client made up itself.
- **A hash of the request's bytes** is cheap for the client, but the ledger would have to keep it beside the fingerprint for a day.
- **The fingerprint**, which the ledger has already. The client must read the change to work it out, so it does that only when it
  first repeats a commit of 64 KiB or more, and off its own thread. This one was built.

A call by id can only join. If the id is unknown, or the fingerprints differ, the answer is "send it whole". So a client
that computes another fingerprint than the controllers do loses a round trip and nothing else. Between controllers a large call
goes by id even the first time, since it may itself be a hedge. In `CallByIdTest` a commit that waits for 10 s, and is hedged twice and repeated, reaches its owner once.

## Hedges

Leaving a controller that does nothing moves load and adds none. So a small call needs no budget once its controller has not been
ready for 150 ms, or has finished no call for 200 ms while another has just finished one in a third of that time. The second test
catches a leader that is cut off and doesn't know it yet, and a controller that wakes with a backlog.

The first version lacked "in a third of that time". In a lab starved of CPU it made 4,260 hedges for about 21,000 calls, nearly twice the budget.
With it, a lighter run on the same cores made 767 for 5,420, of which the budget allows about 740.
Then a badly overloaded lab, whose controllers all missed pings in turn, showed 21,676 hedges in 46,173 attempts with that first version. So a
call now moves outside the budget only once, and only to a controller that has not been down for 5 s. The same workload then had 2,528 in 27,647, on three
cores in place of four and on a later commit. [Both runs failed](../runs/lab-runs.md), by refusing commits that they had no processor time for.

Three cores of a shared machine can't carry 500 commits/s, so the client was measured against three fake controllers. They answer after a fixed
time, and hold everything for an "election" of 500 ms. Each commit is followed by a call that waits for collection. One run each, and the first row before the last change:

| slowest commit, ms; commits over 1 s | before | after |
|---|---|---|
| Commits take 20 ms. The leader is paused; cut off; killed | 544; 534; 547 | 559; 553; 553 |
| Commits take 250 ms, so that guesses drain the budget. Paused | 1,093; 12 | 778; 0 |
| The same, cut off | 1,331; 123 | 1,288; 73 |

The guess that the budget runs out at this rate on a healthy cluster was wrong: the client then adds about 30 ms to an election, before and after. It runs out
when the cluster is slow as well. In the last row a stall must last three times as long as a commit before it counts, and that goal of 1 s is missed.

## Planned handovers

Timed commits at 40 a second, on the same three cores, across three handovers of each kind. With no handover the slowest took 175 ms.
Across a follower's the slowest took 152, 78 and 64 ms. Across the leader's they took 183, 306 and 155 ms, of which 104, 235 and 97 were the
ledger's append during the change of leader. Forwarding and the wait for a new owner took 13 ms at most in those six, so nothing was changed there.
