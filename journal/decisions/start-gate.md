# The start gate
<!-- topic: The ledger -->

## The problem

Raft assumes that a disk never forgets. A controller that comes back with an old or empty disk can't tell, and Ratis as it
comes then loses acknowledged writes. `PlainRatisTest` shows it: a and b commit a write while c is down, a stops, b's disk is
rolled back, and b and c elect a leader without the write. A member can also have forgotten a *term*, and then makes a
majority with a deposed leader.

## Options

| option | result |
|---|---|
| Give a wiped member a new id | Needs somebody to know that the disk was lost. Nobody knows of a rollback |
| Refuse votes until a linearizable read succeeds | Tried before this code. Three such members elect nobody, and it still follows a zombie. The read is no proof either: see below |
| Ask the others first, and hold back only what could be wrong | Chosen |

`StartGate` is a pure function of roll calls. It fixes a **term floor**, the highest term that it hears of, and refuses older
leaders. If a majority of the *other* voters is running, it only takes appends. Otherwise it waits for all voters and backs
only a candidate whose log is as good as the best of them, which holds every committed entry while most disks are intact.
Either way it opens when an entry that it proposed after starting is committed in its own log. First start, cold start and
restart are therefore one path, and roll calls are repeated, so faults may overlap in any order.

With the floor taken out, the zombie in `OldDiskTest` committed 129 writes in its old term; with it, none. `FaultsUnderLoadTest`
passed four further seeds of 30 rounds, two overlapping faults each, on a machine at a load of up to 220.

## What we got wrong

- **Ratis 3.3.0's linearizable read is not.** A leader skips the round of heartbeats if one was already acknowledged for the
  same commit index, so a deposed leader answers. `PlainRatisTest` gets an answer with both followers stopped. Reads now ride
  on a log entry instead, at the price of one append, which all waiting reads and records share.
- **"The others are running" is not "the others can elect".** The zombie test hung: the two others were cut off from each
  other, and the restarted member, which could reach both, withheld the vote that would have let it catch up. Now, if all
  voters answer and none leads, the cold start's rule applies.
- **Ratis ignores a vote from an empty log.** That would block a cold start in which the best log is the only one, so the
  transport hides the voter's log from it.
- **Caught up is not at work.** In the lab a controller was elected while it was still warming up. Only the leader moves
  shards, so a paused controller's tenants went unserved for 8 s, and 20 commits of that run timed out. Forbidding it to stand
  would deadlock when it has the best log, so it may win, and then yields to a member that is at work.
- **RocksDB opens a damaged manifest.** It takes it for a torn write and shows an older state, without an error; the test caught
  it only on its second run. A snapshot's last entry is now compared with its name.

## Limits

With three voters a restart needs both others. [Clean stops](clean-stop.md) were an exception for a while. Ratis elects a lone voter without asking anybody, so a disk from when the cluster had
one is caught only by comparing it with the `--member` list. With five voters, a vote cast just before a crash is covered only by time: unless every
voter answers, the gate waits for twice the longest election time-out. Ratis counts votes for one, but starts that clock after
it has handed out the requests, and doesn't look at it again between taking a reply and counting it. A paused candidate could
therefore count a late vote, so `VotingWindow` drops any that comes more than one time-out after the term's first request. The
hole was found by reading `LeaderElection.waitForResults`, and was not reproduced on real processes.

A second reading tried to break the window on paper, and didn't: with a candidate that asks again in one term, a late reply from an
earlier term, two voters that both lose their disks (each needs the other running, or else all present), and a second vote in the
forgotten term (the member opens only with an entry of that term or a later one, which no rival of that term has). It rests on
equal time-outs, and on a clock that runs while a machine is suspended, which Linux's monotonic clock doesn't.

## A disk that hangs

Ratis's leader commits nothing that its own disk lacks, and its heartbeats keep it in office. Stopping the process would stop all
three when they share a slow disk. So after 2 s without a flush it only counts as unfit, and yields to a voter that is fit, if there
is one. `BadDiskTest` puts a full pipe in the place of the log's file.
