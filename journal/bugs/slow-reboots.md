# A rebooted switch is not always back in 5 s (U7)

**Found by** the review of `9aeba45`, when twelve JVMs started at once on eight cores.

**Where the time goes.** A built-in switch and its agent were restarted five times, on three cores of a machine whose load average was about 80. The switch had its rules after 2.7 to 2.9 s.
The agent's JVM needed 1.7 to 2.0 s to reach its switch, and 0.5 s more to be ready to claim it. Streams and admission took 0.2 to 0.4 s, and the survey and the first write 0.2 s.

**The system's own waits**, by the code:

| wait | for a rebooted switch |
|---|---|
| For all streams and the rehearsal, before a takeover | Skipped, since the switch has had no master |
| For the switch's socket; for a controller after a failed dial | 100 ms; up to 600 ms. Neither grows |
| For the old instance to prove dead (`HolderSearch`) | None if its streams have ended. Up to 1.6 s if one is still open, and 0.4 s if a controller is down. Without it a clone would be admitted |
| For `--refill-rate` | Only when many rules are missing at once. It keeps refills from starving commits |
| For the rehearsal, which takes the only disk thread of a lone agent | It was the 0.5 s above. It now ends after its first commit |

**What failed.** The rehearsal was given a thread of its own. The agent was then ready 0.2 s after it had reached its switch, and waited that much longer for its streams, whose
handshakes had been running meanwhile. Five more restarts took 2.7 to 3.4 s, so the change was not kept.

**A second look**, at seed 2903. The agent reached its switch after 4.8 s, was ready to claim it after 6.1 s, served after 6.9 s, and had its first rules after 7.7 s. Two other agents
were starting on the same five cores. We found no back-off, timer or old stream in that. It is work: by itself, an agent loads 6,700 classes before it serves.
These are four starts of each kind, in turn, beside a rebooted built-in switch, on four cores of a machine whose load average was about 100.

| the agent | CPU until it serves, s | from reaching the switch to claiming it, s |
|---|---|---|
| As it was | 4.2 to 4.8 | 0.21 to 0.48 |
| With a rehearsal of one commit | 3.0 to 4.5 | 0.16 to 0.22 |
| With an archive of its classes (`-Xshare:dump`) | 3.0 to 3.2 | 0.19 to 0.53 |

So the rehearsal now ends as soon as all the process's switches prove to have had no master (the agent's `RehearsalTest`, which doesn't cover the wiring).
The archive is **not** used. It saves a third, but takes 58 MB and 10 s to make, and fits only one JDK and one class path, so every installation would have to make its own.
Seed 2903 [still fails](../runs/lab-runs.md#while-late-answers-and-reboots-were-mended), on four cores. Using the lab's caches in small labs would only hide the time, since the release has none.

In the strict `chaos` on four cores, one switch's agent took about 7 s to start and 7 s more to be admitted, and 17,000 entries then took 2 s. Another switch stayed blank for 28 s after
its agent served, while stalled controllers passed the shards round. That run's seven probes "out of order" all entered at that blank switch, and fit only an older version.

**A third look**, by the times at which one agent loaded its classes. It served after 3.1 s, on three cores of a machine whose load average was about 100, and no retry or timer was on its way.

| s | for |
|---|---|
| 0.45 | The JVM, and the command line's parser |
| 0.4 | Reading the log's configuration |
| 0.25 | Its key and certificate |
| 0.25 | **Verifying the signatures of Bouncy Castle's jars**, which it never uses |
| 0.3 | The native TLS library |
| 0.55 | Netty, OpenFlow and the connection to the switch |
| 0.9 | gRPC, three handshakes, and admission |

The jars were opened because the name of `ca.pem` came from `Authority`. It no longer does (`CredentialsTest`, which fails without that). But the gain is lost in the noise: five starts of each kind, in turn, took 2.4 to 3.6 s of CPU, against 2.3 to 3.5 s.
Later compilation, and no huge pages, changed nothing in three starts each. With the verification of bytecode off, five starts took 2.0 to 2.9 s. That is not used: it gives up a check of the JVM's for a sixth, and bounds nothing.
All else is needed before the first rule, or is the log that says why there is none.

**Why it stayed open**, until [start-up caches](../decisions/start-up-caches.md) shipped. The rest is a JVM's start, which takes as long as the machine gives it. Only the agent can write to its switch, so nothing bounds that time.

**A second reader** of the shorter rehearsal killed Open vSwitch and its agent together, once. With 80,000 rules to put back, on three cores, the switch forwarded again after 7.9 s. Agents that replaced a serving one still refused no commit.

**Starvation, measured,** at `6a131e5b`. `python3 -m audit.load --seed 52004 --quick-compiler --rate 20 --faults reboot --seconds 70 --gap 2` ran on four cores, while the kernel's counts for those cores and for each new agent's threads were read five times a second.
The cores were at most 1% idle during each of five reboots. Until it served, an agent ran for 1.1 to 1.3 s, not counting its compiler, and waited for a core for 2.0 to 3.1 s. The slowest reboot failed the run, with 652 probes dropped.

| s | until |
|---|---|
| 2.6 to 3.5 | the JVMs of the switch and its agent had started, and were connected |
| 0.5 to 0.7 | the agent had read the tables, and claimed the switch |
| 0.2 to 0.8 | it was admitted |
| 0.5 to 1.0 | its first rules came |
| 0.1 to 0.6 | most of the others had |

Seeds 52004 and 53007 were also run with all faults, and the first failed again. We read the timelines of seven of their slow refills. The gaps of many seconds lay beside faults that left no working majority, or starved the controllers.
By the code, one timer can add to those: after such an outage nothing is written until the agents have been heard, or none has come for 3 s (`AgentArrivalBarrier`). Without it a ledger that is behind would refill a switch with old rules.
We found no wait to take out, so **U7 stays open**.

**The control,** at `a963ec6e`. The same command on six cores that were 42% idle passed, with no probe dropped. Its five agents served after 0.7 to 0.9 s, had their first rules 0.1 to 0.2 s later, and a dump found each switch whole after 1.1 to 1.8 s.
In [four runs with overlapping faults](../runs/failed-runs-again.md), which had all failed by U7, none of 36 refills was late. The slowest had a working cluster for 3.0 s where the cores were 40% idle, and for 4.4 s where five switches started together on busier ones.
So in these labs late rules come from a lack of CPU for starting JVMs. Late *routes* were the product's doing, and are [mended](blank-leaf-waited-for-others.md). When hundreds of full switches reboot, it is [how fast new agents take rules](../decisions/refilling-tables.md).

## The controllers' own part, found for 0.8.0

Full-size days [dropped probes at rebooted leaves](../runs/cloud-baseline.md), mostly while controllers or agents were being upgraded. We read the refill for what an upgrade does to it, and `RebootedLeafTest` shows each of these on a stepped clock.

| cause | before | now |
|---|---|---|
| A refill had its own rate only while the switch lacked *most* of a controller's slices. After its agent restarted, or a shard moved, the rest went at the repair rate, which is a tenth, behind all other repairs | 372 and 555 of 600 slices, when all were due | 32 missing slices are a refill too |
| Every survey during a refill had the switch listed again, and what was on its way queued again. Controllers survey such a switch several times a second | 913 slices were written for 600 | Shards that are being listed or refilled are passed over, and surveyed once afterwards |
| A new owner surveys all switches, two in a millisecond, and a rebooted one was last | Up to 1.2 s at full size, by that rate | A switch that is known to be wrong is surveyed and listed first |
| With over 1% of the agents away, a controller that had just started always waited 3 s for more. So did the routes, even if the other controllers ran | 3 s | It waits for no evicted or distrusted switch, and routes wait only for as many agents as another controller has |

### Traced in a lab

`lab generate cloud --scale 0.03 --seed 70101 --rate 25 --seconds 100` then ran with isolation, on four cores, with a line in the log for each step. These are the first three leaves that were isolated and came back, all while a controller was being upgraded.

| s | for |
|---|---|
| 1.3 to 2.3 | The agent's JVM, until its claim |
| 0.5 to 0.7 | Admission. It took 0.08 s when all three controllers ran |
| 0.1 to 0.4 | The survey, the listing, and sending 600 slices |
| 0.6 to 0.9 | The new agent's writes, until the switch had been listed again |
| 0.3 to 1.1 | The isolation's end, until the neighbours had opened their links |

So two more waits went. Admission asked every controller whether the old instance was alive, and gave a stopped one 0.4 s. It now passes over one that has been silent for a second and that nobody else hears (`IdentityTest`).
And a survey whose digests are all zero is as good as an empty listing, which saves one pass through a busy controller's queue. Neither gain was timed in a lab.

**That run failed,** with 2,293 of 454,701 probes dropped. The ten that the report lists were sent from 89 s on. One controller then took 40 s to start, the leader was paused, and the third got 7 to 12% of a core, with events waiting for seconds.
A refill passes that queue six times: for the claim, the others' answers, the binding, the hello, the read of the ledger and the survey. It had no lane of its own then, and [has one now](late-returns.md).
