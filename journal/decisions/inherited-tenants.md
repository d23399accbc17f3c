# A new owner takes up its tenants in turn
<!-- topic: Speed -->

**Problem.** `cloud`'s p99 during the controllers' upgrade was 1.0 to 1.4 s on 0.9.0, and 2.5 s for 0.10.0 on a slower host. We listed each second of that run by owner, with the threads' times and the controllers' counters.

| suspect | what the run showed |
|---|---|
| **A controller's first seconds as an owner** | Its commits took 2 to 4 s, while the others' took 0.1 to 0.5. With five shards it sent 5,285 writes in one second, where an owner of twenty sends about 2,000. Its batches took up to 0.6 s |
| **The refill of three rebooted leaves, every 20 s** | About 1 s for all commits, also on warm controllers. It has nothing to do with the upgrade, and sets its p99 all the same |
| **The cold controller's share of the machine** | Its deciding thread ran for 35% of the time, and was ready for 55%. The compilers were 45% of the process's CPU. [Priorities](thread-priorities.md) were tried |
| Passing on the leadership | 60 to 190 ms |
| The return of 2,400 streams | The handshakes were 6% of the new process's CPU, and 42% of that verified certificates in Java. It owns no shard then |
| Each agent's sync of a new epoch | In a script with 2,400 files on one disk, they took 0.5 to 0.9 s together, and another file's syncs took 7 ms and not 0.5 meanwhile. Real agents have disks of their own |
| A cold `TenantCache` | Reading tenants was 13% of the cold deciding thread, which is no more than a warm one's share |

The writes came from the tenants that a dark edge keeps unfinished, which include every wide one. A new owner knows nothing of their switches. So it worked out every untidy slice, and wrote each again, in its first flush.

## Options

| option | verdict |
|---|---|
| Trust what the ledger says of those switches, and write nothing | Not built. The ledger doesn't know which collections the old owner had sent |
| Make the rollouts at once, and delay only their writes | Not built. Making one computes a digest for each of its slices, which is much of the cost |
| **Keep only their names, and take them up in turn** | Chosen |

A tenant with an open wave, a confirm window, or edges that have yet to flip is taken up at once, as before. So is one that a call, a repair or a demand for room concerns. The others go at 2,000 slices a second, or faster if they would take over 5 s, and never more than a few hundred in a flush.
Tenants that the controller had already are no longer all woken by each epoch at once.

## What it gains

In `InheritedTenantsTest`, a new owner of 30 tenants on 100 switches made 2,970 writes in its first 100 ms. It now makes under 700. **It was not timed by itself at full size.**

**What it costs.** An inherited tenant's old rules can go up to 5 s later, and later still if the owner is far behind. A wide tenant's first commit at a new owner still pays for all its slices.

## What stands in the way

In one full-size `cloud` with this change and others (`c40af60bf`), the upgrade's p99 was still **1.27 s, where the must is about 0.7**. That build lacked [the trial of a restarted controller](shares-follow-the-pace.md#after-a-restart).
No commit took over 0.7 s at the three stops' handovers, or at the first two returns of shards. The third return took 1.5 s, in the agents' upgrade. Commits took 0.9 s as the first controller's streams closed, which was also when three leaves failed.
The other slow seconds came when leaves were isolated or refilled while only two controllers owned shards and the third was starting. Those took up to 1.5 s, and 2.4 s once the agents' upgrade had begun too.

## Not built

- Closing a stopped controller's streams one by one. The agents' CPU rose at one stop of three, and a switch failed in that same second.
- A shorter stop. It waits 3.5 s for calls that go on until a collection. The controller still votes meanwhile, so only the upgrade's length would gain.
- Surveying only once the shards have come. The first wide commit would then carry 500 surveys, in cold code.
