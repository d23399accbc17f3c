# `watch -o json` printed no JSON for a wrong token

**Found by** a model testing the clients.

**How it showed.** The error went only to the standard error, as text.

**The cause.** The loop asked for the output to see whether it was closed, which marked the command as having answered.

**The fix.** It asks without that mark.

**The test.** `TrueExitCodesTest.aWatchThatIsRefusedSaysSoInJson`.

**The cost.** None.
