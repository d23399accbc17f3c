# Cutting the power under a real process
<!-- topic: Testing -->

## The problem

A review turned fsync off, in the ledger and in the agent, and every test passed. SIGKILL leaves the page cache whole, so no
fault in `./check` could tell a synced write from one that wasn't. The runs on separate machines did drop unsynced writes, but by
hand, and on disks that kept a new file's name once anything was synced.

## Options

Only the last was built. The others fell on what they need, so there are no numbers to compare.

| option | verdict |
|---|---|
| A loop device, copied at the kill | Needs root. It also tests ext4, whose journal makes a name durable with its file, so it would have found none of the bugs below |
| A FUSE file system | Needs `/dev/fuse`, which is root's here and absent from most containers. Every read would go through it too |
| A Java file system provider | Misses RocksDB, and Ratis's `java.io.File` |
| **A preloaded library that records what each sync makes durable** | Built: `testdisk`. It needs a C compiler and no privilege, and what ships has no hook for it |

The library changes nothing that the process sees. At a file's sync it appends the bytes that changed to a record, and at a
directory's it writes down the names. Cutting the power rebuilds the folder from that record alone. We chose this over undoing
unsynced operations, because then a call that the library missed would make a write look durable. This way a missed call loses
data, and fails the test. It also never has to intercept a create, a rename, a link or a delete.

A sync can be delayed. The test for an unsynced ledger needs that: Ratis's unsafe flush does sync, a moment after it answers, so
a loss of power at a random time would seldom catch it. With the syncs hanging, any commit that is answered is one too many.

## What it found

We expected the real code to pass, and the planted bugs to fail. **All six new tests failed on the real code** (`f730233`), and
`d1ec2f0` mends them.

| lost | cause |
|---|---|
| Every commit of a new cluster; later, all of a segment | Ratis syncs a segment's bytes and never its directory, and nobody synced the folders above |
| A term and a vote | Ratis stores them by a rename, and doesn't sync the directory |
| A backup that had been reported | Its folder was synced, and that folder's name wasn't |
| The agent's epoch | The same, for a data folder that the agent had made itself |

ext4 hides most of this, but POSIX doesn't promise it. Reading on, we found three more of the kind, and mended them without a test of
their own: the audit trail's name, a received snapshot that was acknowledged before its rename was synced, and a start that took a killed
process's unsynced writes for durable.

Ratis has no hook at a new segment. Syncing the directory at every append would double the syncs of every commit. `LogFolder` instead
lists the directory wherever something is about to be promised, and syncs it if the names have changed. Names alone aren't
enough, since a segment that is cut away and begun again has the same name, so a change of term forces a sync too.

`LogBenchmark latency` shows no cost above its noise. These are the p50 and p99 of an append in ms, one run each on four cores of a shared machine:

| | leader, 20/s | follower, 20/s | leader, 500/s | follower, 500/s |
|---|---|---|---|---|
| before | 3.9, 7.3 | 6.2, 14.1 | 3.6, 10.8 | 5.5, 17.1 |
| after | 3.5, 9.0 | 5.3, 12.1 | 3.7, 10.8 | 5.3, 19.9 |

## Limits

- It drops *all* that wasn't synced. Of an append it leaves up to seven bytes, which is never a whole record, and
  [stopped a controller from starting](torn-log.md) at first. It never keeps a later part without an earlier.
- Ratis truncates a closed segment, and then renames it. From reading, a loss of power between that and our sync of the directory
  leaves a log that Ratis refuses. That controller would say that its disk is damaged, and be refilled from the others. It has
  [since been provoked, and mended](../bugs/cut-but-not-renamed.md).
- The record grows with all that is synced until the next loss of power, so only a workload with `powerLoss` gets these disks.
