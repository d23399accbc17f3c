# A rollback, repeated after a drain, was refused though it was done (3-T5)

**Found by** a model testing the operator's tools.

**How it showed.** The repeat said `REQUEST_ID_REUSED`, and advised a new id.

**The cause.** The command sends other rules while paths drain, so the repeat was another request.

**The fix.** On that refusal it reads from the history what the first run sent, and sends that again if it fits the command.

**The test.** `ManyTenantsIT.aRollbackIsRepeatedThoughADrainHasBegunOrEnded`.

**The cost.** None.
