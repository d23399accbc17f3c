# A data folder names its cluster
<!-- topic: The ledger -->

## The problem

We started one controller of three with the data folder of another cluster, whose members had the same names. Its log had the higher term, so
the start gate took it for the best log, and it was elected. Both others found that the leader lacked their commits, stopped, and advised emptying
their folders. By Raft's rules a foreign log of a lower term is worse: where term and index happen to agree, its entries are kept. We didn't try that.

## Options

Only the last was built.

| option | why not |
|---|---|
| Refuse a log whose term no running majority knows | It misses equal and lower terms, and a cold start |
| Compare the cluster ids in the two states | At the gate the state is only the snapshot, and there may be none |
| A cluster id among the flags | An operator can copy flags along with the folder, and must invent the id |
| **An empty file named after the cluster's id, which the roll call carries** | An answer from another cluster counts as none, so the gate stays shut, and the gate itself needed no change |

With it the same trial left the misplaced controller at the gate, while the others took commits. `OldDiskTest` fails when the comparison is taken out.

## Limits

A folder has no label for about a second after its controller first learns the id. The misplaced controller waits and logs why, and doesn't exit,
since it can't know which side is wrong. The simulation's trial of the gate has no foreign disks.
