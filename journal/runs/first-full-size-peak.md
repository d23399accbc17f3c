# The first `peak` at full size

`lab generate peak --scale 1 --seed 9101 --seconds 200`, on `7a08c00b`, with `--give-up-at 30000`. **It failed, and has no verdict**: a time limit ended the lab while its checker ran.
The machine has 32 AMD EPYC cores. Builds at the lowest priority ran beside it, and the load was 60 to 150, so trust the counts and shares, and not the times.

| | |
|---|---|
| Loading 40 million rules | 237 s |
| Commits | The lab gave up at 108 s, with 30,000 of 53,001 unanswered. That is about 210 done each second |
| Upgrading the three controllers | 85 s, until the last had its shards again |
| Epochs | 31. A controller's return took three to five |
| Needless moves | One in loading, when c1 reached under half of the switches that another did |
| A controller knew of no leader | 41 times in all. Mostly the same leader was back within a second |
| One controller's heap after a collection | 0.7 to 1.4 GiB |

Flight recordings of one controller gave these shares of its deciding thread's time in Java. By their few samples of native code, RocksDB and waking the streams' threads add about half as much again.

| % | loading | committing, through faults |
|---|---|---|
| Applying records | 44 | 31 |
| Rollouts | 32 | 36 |
| Of those, finding a tenant's suspect switches | 1 | 10 |
| Handing on orders and other effects | 10 | 9 |
| The agents' reports | 5 | 8 |

That thread had 48% of the controller's samples in loading, and 39% later. The agents' port had 18%, and the API's threads 19 to 22%.
After each epoch, every switch with a write on its way is suspect until its next survey, and each step of each rollout looked through them. So faults made every commit dearer.
[What was done about it](../decisions/deciding-thread.md).
