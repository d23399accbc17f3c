# A follower commits without waiting for the leader to say so
<!-- topic: The ledger -->

## The problem

A commit waits for three appends, and two owners in three are followers. Marks in the code gave these medians, in ms from the packing of a parcel, on the full fabric at 20 commits a second
([the run](a-wide-commit-step-by-step.md)).

| the parcel's author is | at the leader | sent on | at a follower | synced there | acknowledged | committed at its author | with the core |
|---|---|---|---|---|---|---|---|
| the leader | 0 | 0.6 | 1.3 | 3.2 | 3.8 | 4.3 | 4.6 |
| a follower | 0.6 | 1.3 | 2.1 | 3.9 | 4.6 | 7.7 | 8.2 |

So nearly half of a follower's append came after the entry was on two disks. And each request to a follower waited for the reply to the one before, even a heartbeat's. With 20 ms between sites, an append took about 150 ms.

## The change

**The leader says what its disk holds.** Once it has synced an entry of its own term that it has sent, it *offers* that entry, in a field that older releases pass over. With at most three voters, a follower that has synced it too
knows that it is committed. The offer takes the place of the later notice, so no message is added. A follower that doesn't take it says so in its reply, and gets the notice as before.

**Requests don't wait for replies**, on a stream that keeps their order. At most two with entries are under way, since each costs the follower a sync.

A follower's append then took 4.0 ms, where it had taken 5.9 just before on the same machine. The leader's own, which this doesn't shorten, took 3.4 and 3.7. The gain between sites was not timed.

## Why it is safe

Raft commits an entry when a majority has it, and got it in the entry's own term. The leader normally is the first to know, but nothing needs that.

| danger | answer |
|---|---|
| The follower has voted in a later term | It takes an offer only in the leader's term, under the lock that its votes take |
| The leader's segment has no durable name yet | It syncs the folder, and records its promises, as before any notice |
| The members are changing | No offer is made while a list of members is uncommitted or joint |
| **The leader restarts on an old disk, while its offer is still on its way** | In a cold start it would then vote by a roll call that lacked the entry. So an offer names its process, and counts for nothing once another process of that member has called the roll in that term |
| The reply is lost, and the follower refuses the entry when it comes again, as committed | The leader takes the follower's commit index for a match, as far as its own offers went |

We found the fourth by reading the start gate. No test had shown it. `EarlyCommitsTest` has the first and the fourth. The simulation has no Raft, so the rest is left to the log's tests of crashes, old disks, loss of power and changing members.

## Not built

| option | why not |
|---|---|
| Send an entry only after the leader's sync, with the offer | One message fewer, but two syncs in a row, which doubles an append on a slow disk |
| Raise the request's own commit index | An older follower would obey it with no check of the leader's process |
| Offers among five voters | A follower would have to hear of another's copy |
| Several parcels of one author under way | A lost parcel would let the next overtake it, and the first would then be dropped as a repeat. It needs a new call that the leader refuses unless it has the one before. Between sites this is what is left |
