# A large write could no longer free an overfull table

**Found by** a tester, in the fix of [large bundles](large-bundles.md).

**How it showed.** A version with 3,000 new rules was prepared, the bridge's `flow_limit` was lowered to 4,000, and the commit timed out. All 6,001 rules were still there after 25 s,
with no alarm, and another tenant's commit was declined. `9aeba45` removed the cancelled rules.

**Cause.** One bundle deletes before it adds. In stages, the rules that stay can be written again before the others go, and a table that is over its limit refuses every addition.

**Fix.** If the switch refuses a write in stages, the agent undoes what was done and tries it once more as one bundle (`Fence.takeBack`).

**Test.** `OpenVswitchTest.aLargeWriteBringsATableBackUnderALimitThatWasLowered`, which failed without the fix. The case on real processes now passes too.

**Cost.** A large write that the switch refuses is sent twice, and the second try stalls the user-space datapath as any large bundle does. This write [no longer needs one](large-bundles.md#the-rarer-writes).
