# With one voter and a dead listener, nothing expired (3-T11)

**Found by** a model testing the ledger.

**How it showed.** A guard of 3 s still dropped packets after 60 s, while commits went on.

**The cause.** The ledger's age needed two controllers unless it had only one member, and the dead listener stayed a member.

**The fix.** From level 7 a tick says whether its author is the only voter, and then counts alone.

**What we didn't do.** Letting a controller tick alone whenever it hears no other would be wrong: a stopwatch that runs fast also makes the others seem silent.

**The test.** `WrongClockTest.theLedgerAgesByOneStopwatchOnlyIfThatIsTheOnlyVoters`.

**The cost.** A listener no longer checks a lone voter's stopwatch.
