# A cluster is founded only by `hitless cluster init`
<!-- topic: The ledger -->

**The problem.** Controllers on empty folders founded a cluster as soon as all had answered. To them, a first start looks just like machines that were all rebuilt, or volumes
that were not mounted. They then began a second history beside the switches of the first (the rebuilt half of L10). The agents' unsealed marks were the only sign of that, so
stolen agent keys could hold a sound cluster (K30).

| option | why not, or why |
|---|---|
| A flag such as `--new-cluster` | A rebuilt machine has the same flags |
| A file that the operator puts in each data folder | Whatever builds the machine would put it there again, and it takes a login on each host |
| A record of the ledger | There is no leader to write it, and that is the point |
| An order that waits for the members that are missing | It would found a cluster at some later time, when nobody is looking |
| **A call that is taken only while all members answer from empty folders** | Chosen |

`Founding` sits before the start gate. While every log that answers is empty, the gate gets no roll call, unless one answer says that its member was just told. That word lapses after
10 s and is never stored. The first entry of the log is the lasting record. No format level is needed: a member of 0.6.0 ignores the field and founds by itself, as before.

**Safe to repeat, and refused where a history exists.** These pull in opposite directions, since a first call makes a history. Always succeeding would tell an operator who expects a new
cluster that all is well with an old one. Always refusing would fail every caller whose first answer was lost. So the call succeeds exactly if it leaves a cluster with no fabric.

**Found on the way.** Founders with different `--member` lists could elect two leaders, one by each list. The call is now refused then.

**Assumptions that it makes false.**

| assumption | now | test |
|---|---|---|
| A forced start founds a cluster from a majority of empty folders | Force founds nothing | `FoundingTest.rebuiltMachinesFoundNothingEvenByForce` |
| A lone controller needs nobody | It needs the call too | `FoundingTest.soDoesALoneController`, `ReleaseIT` |
| An empty folder beside a survivor, or a restored backup, starts unaided | Still true, since a log is not empty | `anOrderIsNotTakenWhileAMemberIsSilentOrHoldsALedger`, `RestoreIT` |
| Starting a lab's controllers is enough | The lab makes the call, and goes on if an earlier release has founded by itself | `RollingUpgradeIT` |
