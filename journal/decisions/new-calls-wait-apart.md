# New calls wait apart from the work under way
<!-- topic: Speed -->

[A later change](letting-a-backlog-out.md) lets more calls in than is described here.

## The problem

Full-size `cloud` kept up until its leader was killed and the callers sent their backlog. Then [overload fed itself](../runs/where-the-time-went-on-0.8.0.md): 42 commits a second succeeded while 561 were turned away, and the p99 was 84 s.

An owner has only a window of waves under way, so it completes one window in the time of a wave. A wave passes the deciding thread's inbox five times. New calls, their repeats and up to 1,300 lookups a second stood in that same inbox.
So the more callers waited, the longer a wave took, and the less got done. Beside that, each news of a switch made the owner look again at every commit that only waited for its turn.
We read this from the phases and the code, and have no profile of the collapse itself.

The question for a machine of 32 cores was whether `cloud` works off its backlog with the changes below, and whether what gets done stays level far past the capacity. Five crowded cores load 90 tenants a second, and can't say.

## The changes

| change | why | cost |
|---|---|---|
| Calls wait in `CallLines`, whether a client or another controller sent them. Tokens take turns, and so do a token's tenants. Its lookups have a line of their own | After each batch the deciding thread gives at most 32 turns. While it is behind, it gives four, and one more for each eight tasks. So the work in flight decides how much is let in | A call that waits there is not yet listed by `hitless queue`. A controller's heartbeat doesn't count that wait |
| A token whose line is 2.5 s long is turned away before its request is parsed or audited | A 503 then costs the deciding thread nothing | That also meets a repeat whose outcome is known |
| A forwarded call that is sent again takes no second place in the line, and wakes no rollout | Repeats grow with the wait | A client's own repeat is a new call, and still costs one look into the archive |
| News of switches and administrative records pass by the rollouts that only await their turn | Thousands of them were advanced several times a second | |
| A wave gets a new budget for inline checks after each 16 commits | The budget ended a wave of the growing tenant after about 35 commits, so its 1,000 machines took 15 s | One wave can hold the deciding thread for about 64 ms, where 4 were the limit |
| A drain looks at the links that it has asked every 100 ms, and not every 20 | That was 7% of a busy deciding thread in an older build, which also drained more. It is now 1% | A switch that no longer matters is noticed up to 80 ms later |
| While a controller's port is closed, agents only *knock*: they open a bare TCP connection, and build a gRPC channel once that succeeds | Dialling a dead leader took about a fifth of the agents' time in a local profile, just while the backlog waited | One more connection for each agent's process when the controller returns |

**The changes were measured only together,** and together with G1, which came at the same time. Only the growing tenant shows one change's own gain.

## What they gain

Each figure is one run on 32 AMD EPYC cores. The runs did not alternate, and the last was on a faster host.

| full-size `cloud`, seed 80201 | before | the first version | with [the new owner's doubt](../bugs/overtaken-removals.md#the-fix), and links that open early for a blank switch |
|---|---|---|---|
| Probes dropped; commits wrongly refused | 11,107; 46 | 0; 1 | **0; 0** |
| Commits that need no faulty switch: p50; p99 | 346 ms; 84 s | 338 ms; 4.6 s | 172 ms; 5.3 s |
| The backlog: p50; slowest | 6.8 s; 34 s | 3.5 s; 5.0 s | 4.2 s; 10.4 s |
| The 1,000 machines: p50; slowest | 5.5 s; 9.8 s | 1.9 s; 5.5 s | 0.4 s; 1.0 s |
| 503s for overload | 60,832 | 1,156 | 351 |
| Cores that the host took away | 2.9 | 0.5 | 0.1 |

`scripts/measure-overload` floods 120 switches with one token's small commits, while another token commits ten times a second. Three controllers carry out about 5,000 a second there.

| the flood | in force in a second, until it was worked off | the other token's p50; p99 |
|---|---|---|
| 4,000 a second for 10 s | 3,400 to 4,500 | 99; 321 ms |
| 10,000 a second for 4 s | 5,000 on average | 177; **360 ms** |
| 15,000 a second for 5 s, in a second run | 5,500 on average for 12 s, and then less while the last callers waited out their 503s | 226; **487 ms** |
| 200 a second, beside 2,000 watchers of all tenants | 200 | 24; **88 ms** |

The must is 1 s, and an earlier run at twice the capacity had 3 s. The floods were short, and each p99 is the slowest of 40 to 300 commits. The watchers were eight Python processes, which got 1,600 answers a second.
A run of the old code beside these is void: its host took 20 of the 32 cores, and we deleted its folder before it had ended. The tenant of 500,000 rules was not tried.

## Not built

| option | why not |
|---|---|
| A fixed number of calls in the core | A commit that waits for a silent switch or for collection would keep its place for seconds, and a busy tenant's commits would no longer share waves |
| A second fair queue inside the core, before the rollouts | It would repeat `FairQueue`, with its limits, listing and cancelling. To make waiting rollouts cheap gives the same |
| Fewer signs of life | Writes count as signs already. A relay is asked for after 1.25 s without one, so a slower rate would slow that. And with 2 s between signs and the same 3 s to notice a death, a pause of 1 s could end a stream |
| Fewer questions over links | A dark switch would be found later than the 15 s that the manual promises |
| Cheaper messages in the agent | Its profile is flat. Two steps of 2% each were rewritten, and the gain is below what a run can show |
| The optimising compiler for the lab's replaced agents | It would halve their CPU here, and a real agent, which has one switch, would gain nothing |
