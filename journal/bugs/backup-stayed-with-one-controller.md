# `backup --to` stayed with a controller that could not make it (3-T56)

**Found by** a model testing the operator's tools, as a lead.

**How it showed.** On real processes: the first controller's `backups` folder could not be written. The command asked it for ten minutes and made no backup, beside two sound controllers. The hourly timer would have done so each time.

**The cause.** All calls of a fetch must reach one controller, so the command chose one for good. That one also answered the failure as unknown, which the client repeats.

**The fix.** The failure is a refusal. After any failed call the fetch begins again at the next controller that is ready. While a backup is being made the command pings its controller, and gives it up after 30 s of silence.

**The test.** `OperatorIT.aBackupThatOneControllerCannotMakeIsFetchedFromAnother`.

**The cost.** A ping every 5 s during a backup.

## A disk that hangs (3-T93)

**How it showed.** A model testing that fix suspected it. On real processes, the first controller's disk hung just after the call came. It answered every ping, and the command was still waiting after 100 s.

**The fix.** The command also leaves a controller that is unready at three pings in a row, if one that it has yet to try is ready. So a backup that slows each disk in turn is still made by the last.

**The test.** `HungBackupTest`.
