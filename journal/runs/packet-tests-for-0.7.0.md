# Tests of files, blocks, tracking and ports, for 0.7.0

A model that wrote none of this code ran it at `b76031ce`, on a machine that other tests loaded several times over. Times mean nothing here.

## What was found

| finding | how it showed | outcome |
|---|---|---|
| Every `groups` workload of 0.6.0 failed under this lab | 1,947 probes counted as mixed, and 44 rules as lost. Each commit states the rules that its file must come to, and level 10 compiles tracked files to others | Fixed in the lab (`ExpectedChangesTest`). Stated rules give way only if they are what some release compiles that file to, and only at this build's level |
| The alarm about outdated policies could never be cleared | A tenant with a block of a port, whose IPv6 machine had moved to another switch, was still named after two recompilations. The block's own notes were taken for rules that pass IPv6 | Fixed (`BlocksTest`, `RandomFilesOverBlocksTest`) |
| `recompile --outdated` cuts busy connections under a TCP rule with no ports (4-T1) | All 642 replies after it were lost. The same file, compiled by name before the raise, lost none | Open. The changelog now has that step before the raise |
| A rollback brings untracked replies back unseen (4-P1) | Stray segments reached port 22 after `rollback`, and after an automatic rollback across the raise. No alarm named those tenants, and `--outdated` left them out | Open (`OutdatedPolicyTest`). A fix must look at every rollback on every controller, and outlast restarts. It was not tried |
| A copy that 0.6.0 made of a block outlasts the block's deletion | The machine stayed blocked at its new switch | It errs on the safe side, and the changelog now says so |
| A block of requests lets their replies and ICMP errors pass | On Open vSwitch | A block stops what it matches, and the manual now says so |

For the first, sending the stated rules in place of the file would have spared the controller the work that the workload measures. Generating the workload again would leave two builds with different inputs.

## The workloads

Both are `groups` at scale 0.002 and seed 1, for 40 s, with all its faults.

| generated by | commits | probes | verdict |
|---|---|---|---|
| this build | 1,000 | 96,666 | passed |
| 0.6.0 | 1,000 | 89,595 | failed, as above |
| 0.6.0, after the fix | 1,000 | 74,277 | passed |

## An upgrade with files and blocks

Release 0.6.0 filled a lab of three controllers and four Open vSwitches with 14 tenants. Controllers and agents were replaced in turn, the level was raised, the outdated files were compiled, and a controller was killed.
Meanwhile 392 commits went through and none was refused. All 12,290 packets that had to be stopped were. Of 29,496 that were allowed, 651 were lost to 4-T1, and one reply under a named port was lost as its tracking began.

| promise | verdict |
|---|---|
| At level 9, `replies: true` tracks, and a block of a port stops IPv6, also after a move | held |
| The alarm names the untracked, the tracked and those with a block that IPv6 passes, and no other | held, but for the two findings above |
| A tenant with other changes in JSON is refused, and the rest are compiled | held |
| Blocks of 0.6.0 hold through the recompilation, on a waypoint and for a machine that moved, or was left out and returned | held |
| A removed rule's replies and ICMP errors stop, and a block of ICMP stops errors | held |
| One deletion lifts a block and its copies | held for this release's |
| At level 10 a plain change waits for the rollback of an unconfirmed commit, with a controller dead | held |

## Leases and ports, at level 10

| fault | datagrams |
|---|---|
| One agent frozen, two dead and no majority for 18 s, and then the return of all | All 965 arrived |
| The uplink is given to a host while its agent is frozen | The host got the last after 12.8 s, and none once the agent woke |
| The cable is put back | They arrived again after 9.3 s. That may be the dummy port's wait before it dials again, which was not traced |
| An interface is replaced by one of the same name and number while its agent is dead | None of 198 reached it after the agent's return, a deletion and a rollback, or a recompilation. It was served once it was bound by hand |

## The bugs' own reproductions

Ten scripts that had shown this release's bugs in blocks, rollbacks, confirmations, tracking and ports no longer show them. The four that run on either kind of switch ran on both. The other six also ran without their triggers.

## Harder random files

A variant of `RandomFilesOverBlocksTest` added one-way and tracked rules, machines on a switch of the second tier, recompilations around drains, and blocks that come and go. In 1,500 seeds no blocked packet passed.
Two seeds ended early, because applying a file a second time differed from the first. In one it was refused for a waypoint that drains. In the other, two blocks that had left a draining switch had become one, and a note and its copy went, whose address lay in another blocked prefix.

## A second reading of the changed tests

| what changed | verdict |
|---|---|
| `FileCommitTest` lost its refusals of files that get around a block | Those files are now taken. No test was left for a drain, a move to the underlay, a shortened path, or the machines that a block spares. Restored in `BlocksTest`, by what is delivered |
| `BoundPortsTest` moved to level 10 | Stricter there, but following by name and a lost database are still promised at level 9. Restored |
| `GuessedConnectionsTest` | It lost the wide range and the misleading ports. Restored, the latter with a SYN. The rest is looser by 4-T1, which is the recorded cost |
| `CompilerTest` | It no longer asks that paths from a drain come from their file once the drain has ended, which is a recorded cost |
| `FilterHolesTest`, `RandomNetwork`, `NetworkFilesIT` say `stateless` | As strict: they tested stateless rules before |
| `OperatorIT`, `TurningTest`, `RepliesTest`, `ConnectionOpenersTest`, `ConnectionTrackingTest` | As strict for what is still promised |
| `AgentServerTest`: a rebooted built-in switch gets nothing back from its agent | As strict, for a promise that is now smaller |
| The judges in `d11b69bb` | Narrowly looser. Each excuse needs a fact that the judge has seen itself, and a held answer is still dated no earlier than its order. A stray route is compared only by its choice of ports, and not by its other actions. They were read and not run |
