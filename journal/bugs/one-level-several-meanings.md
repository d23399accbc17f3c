# Builds that shared level 6 read it differently

**Found by** a model testing an upgrade between two builds of 0.3.0.

**How it showed.** An earlier build skipped fields of newer records, so replicas diverged. One that went back to such a build could lose a commit.

**The cause.** Features were added to level 6 after clusters had been raised to it, under one release name. Nothing pinned a level, and a replica ignored what it didn't know.

**The fix.** This is release 0.4.0 with level 7, so `cluster upgrade` replaces every such build, and after the raise none of them runs. From level 7 a replica stops at a record with an unknown
kind or field (`LedgerRecords`). Three tests pin what a level means. Level 6's logs and checksums were made by `9af0c8e3`.

**What we didn't do.** Walking each record for unknown fields would add more to every commit than comparing two sizes does.

**The test.** `UnknownFieldsTest`, `FrozenMessagesTest`, `FrozenLedgerTest` and `FrozenFlowsTest`.

**The cost.** Each record's size is computed once more. Builds of 0.3.0 can still be mixed with each other until the raise: nothing can change what they do. The simulation's raises begin at level 5, so
only `RollingUpgradeIT` and the audit run this build at level 6.
