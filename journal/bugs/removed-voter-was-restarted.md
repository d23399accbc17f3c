# systemd started a removed voter again (3-T29)

**Found by** a model testing the operator's tools.

**How it showed.** After `cluster remove c3`, c3 exited with 1. The packaged unit would start it again, and it then waited for good, never ready. A removed voter that runs is also half of [3-L1](founders-start-alone.md).

**The cause.** A removal ended the process as any failure of the ledger does.

**The fix.** It exits with 0 (`LogFailure.Removal`), which also suits other supervisors. One that somebody starts again still waits to be added.

**The test.** `MembersIT.aRemovedVoterExitsWithSuccess`. Nothing was run under systemd itself.

**The cost.** None.
