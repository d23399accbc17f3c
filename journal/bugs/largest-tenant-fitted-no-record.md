# The manual's largest tenant could be neither applied nor deleted (LI6)

**Found by** a tester, at `9596a51bd`.

**How it showed.** A file of 9,980 machines on 40 leaves was refused, since its 830,000 entries take 66 MB and a record has room for 58.7 MB. Edits built the same tenant, and `hitless delete` then said "Split it". Each further machine took 2.5 s to join.

**The cause.** A step holds all its entries as they are packed in memory. Above 750,000 rules, `EditCompiler` compiled the whole file for each edit.

**The fix.** From level 13, a step that its caller can't split is compressed if it would not fit otherwise. A deletion or a rollback may also differ in over a million entries. Edits are compiled in part up to the true limit.

**The test** is `LargeChangeTest.aTenantThatOutgrewARecordIsDeletedAndBroughtBack`.

**The cost.** A new form of a step. Each replica expands such a step on its deciding thread. At level 12 the limit stays, since 0.9.0 could not read the step, so there the tenant must first be shrunk by edits.
