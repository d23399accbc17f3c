# The check runs its stages side by side
<!-- topic: Testing -->

**The problem.** `./check` took 45 minutes on 32 cores, printed no times, and stopped at the first module that failed. Its last stage exited with 0 even when nothing had run.

## Where the time went

Each class of `e060dbe2` was run in a JVM of its own. The machine was shared, at a load average of 50 to 110, so the waits are long and the CPU times are the figures to trust.

| part | classes | added up | CPU |
|---|---|---|---|
| Unit tests, but for the simulation's | 250 | 3,000 s; 14 at once, about 5 minutes | 4,300 s |
| of those, `controller.server.node` and `ledger.raft` | 52 | 1,800 s | 2,100 s |
| Integration tests | 24 | 3,200 s; 5 at once, 12 minutes | over 7,000 s |
| `SimulateCommandTest` | 1 | ended by hand after 20 minutes, in the planted bugs | 7,800 s |

The design review had blamed waiting in line. That was half of it. The largest single cost was the JIT: each planted bug gets classes of its own, and 32 threads ran seeds on them while C2 compiled them again.

## The options

| option | verdict |
|---|---|
| More forks in Surefire and Failsafe | Maven tests a module before it compiles the next, and nothing shares the machine between modules, labs and scripts. Not built |
| One Maven for each module, side by side | The same lack of a common budget, and the modules' jars would have to be installed. Not built |
| **Compile once, and start JUnit's console launcher for each class** | Chosen. A small scheduler gives each job cores and memory, longest first. Scripts are jobs too. On a small machine the same jobs take turns |

`mvn test` and `mvn verify` still work, for an IDE or one class.

## What each change gained

| change | before | after |
|---|---|---|
| Only changed output of protoc reaches the compiler. It had rewritten 480 files at each run of Maven, so every module was compiled again | 110 s of CPU for a build with nothing to do | 20 s. `scripts/build` skips even that if no file is newer |
| Planted bugs under the quick compiler, measured on two of them | 40 s of CPU | 17 s |
| Four bugs at once with two threads each, in place of one with 32 | | not measured by itself |
| Error Prone builds into `target/strict`, beside the tests | in front of all tests | off the longest path |
| Tests of cores share a JVM, eight classes to each | 3 to 4 s of CPU to start each | |

## The strict chaos can fail

It now fails without a report, with a blind spot, after a wait that the lab gave up, and with no commit, probe or fault. All of those used to pass. The findings that slowness explains are excused as before.
It has no limit of its own any more. Below four cores it has never had a verdict, so there it is listed as skipped, and counts as no pass.

## Two failed runs

The first whole run, of `855dda62`, shared the machine at a load average of 150 to 200. Linux shares the CPU between sessions, and each job is one, so a lab of 25 JVMs had about two cores.
It was stopped after 13 minutes, with a tenth of the jobs done, and says nothing about the time on a quiet machine. Three had failed:

- Seed 346 of the simulation, in the new model of Open vSwitch's cache.
- `ChaosIT` was two thirds through its commits when its five minutes ended.
- One case of `MembershipApiTest`, which forwards a commit only once.

The second, of `e88b13dd`, ran to its end in **23:31**, which misses the goal of 20 minutes. Other builds took about a quarter of the cores. 2,202 tests passed and 9 failed.

| stage | began | took |
|---|---|---|
| Build; Error Prone beside it | 0:00 | 0:26; 3:27 |
| Labs and unit tests, with the audit and the kernel guest among them | 0:26 | 18:36 |
| Simulation | 0:26 | 19:39 |
| Strict chaos, which passed with no excuse | 20:06 | 3:24 |

Three planted bugs were no longer caught, and so ran all their seeds on two threads each. That kept eight cores reserved for 20 minutes.

**`ChaosIT` failed again**, with 189 dropped probes at a load average of 98: a switch was refilled too late after a reboot that followed a cold start of all controllers. That is U7, and it is not mended.
The old check ran this test beside one other lab, and the new one had put it beside five. It now runs alone, which adds about three minutes. None of its limits changed.

The other failures were a seed of the simulation, a planted bug of `PlantedBugsIT`, two tests that the day's changes had outdated, a call that was refused after a stall,
a controller that exited at its start in `ReleaseIT`, and the audit, whose counter of VLANs had run past 4094.

**Not measured:** the whole check or `./check quick` on a quiet machine, and either on two cores.

## The journal's index

`scripts/journal-index` writes it from each entry's heading and topic. Git merges it by union, so it never conflicts. A stale index fails no check: that would make every new entry touch it again.
