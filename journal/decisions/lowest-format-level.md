# A release runs at the last release's format level, and at its own
<!-- topic: The protocol -->

**The problem.** Release 0.6.0 ran at levels 5 to 9. It had 73 features, and 128 conditions on them in 57 files. New code had to be right at each level, the manual had about 45 sentences that named one, and four known
issues existed only below level 9. The test of the upgrade started from 0.3.0, so nothing checked the upgrade that operators would really make.

| option | |
|---|---|
| Keep every level | Level 10 would have been the sixth that commits. Not chosen |
| Rewrite old data when it is opened | Replicas must change their rules at the same position of the log, and the switches' marks hash the records that had an effect. A rewrite would have to reproduce those, so it saves nothing. Not built |
| Refuse to open old data | It breaks the promise that a backup can be restored. Not built |
| Run from level 9 on, and only replay below it | Chosen. It extends what level 4 already got |

**The choice.** Below `FormatLevel.LOWEST` a controller opens its ledger, replays it, answers reads and takes administrators' changes, since a raise may first need an eviction or the removal of a member. It takes no commit or guard,
and sends no survey, write or release. An agent declines a survey below that level. The 33 rules that the ledger asks about are in `EarlierRules`, and the other 40 features are gone. The product lost 483 lines, where 1,000 were
guessed: most conditions were one line, and the readers of old tables and files all stay.

**How a controller holds back.** Closing the agents' sessions was the shortest way, and was dropped before it was built. The wait for agents after a start counts open sessions, and marks from level 4 have no seal, so they must be
looked up before the raise. The sessions therefore stay open, and each switch has the condition `LEVEL_TOO_LOW`, under which it gets no orders.

**Relaxed rules.** `Ledger.obstacleTo` and `IsolatedSwitches` judged a planned commit by the newest level that the build knew, and a record by the ledger's. That was safe only while each level was stricter than the last. Both now have one
path, which reads the ledger's level, so there is no argument left to get wrong.

**What it makes false elsewhere.**

| assumption | now | test |
|---|---|---|
| An agent's tests can make old tables by surveying at an old level | They load dumps that 0.6.0 wrote at levels 4 to 8 | `EarlierTablesTest`, `ConnectionOpenersTest` |
| A restored backup can be confirmed at its own level | One below 9 is raised first | `RestoredLevelTest`, `EarlierDataIT` |
| A log has records of one level, or of a raise that this build made | A crash just after the raise replays both sides | `EarlierDataIT` |
| Any earlier release can be upgraded live | `cluster upgrade` refuses before it restarts anything | `ClusterUpgradeIT` |
| The simulation covers the raises from 5 to 9 | It raises from 9 to 10. The recorded logs of levels 6 to 9 still pin the replay | `FrozenLedgerTest` |

**Wrong guesses.**

- The agent's warm-up sent a survey with no level. It would have been declined in silence, and the warm-up would have warmed nothing. A search for surveys found it, and no test had.
- Tracked slices from level 6 were expected to stay as they were. The agent rewrites them at its first survey, as it did at the raise to 7.
- The first saved dump of Open vSwitch dropped every packet. It had the latch against saved flows, which is made to close when it is printed and read back.
- `Release` lacked 0.6.0, so `cluster upgrade --to 0.6.0` would not have been refused at level 10.

**What stays for older peers.** The replication protocol still tolerates members before 0.5.0, `hitless-steer` still reads the stage that it stored for 0.3.0, and `Network.belowLevel6` and `belowLevel7` recognise stored files.
