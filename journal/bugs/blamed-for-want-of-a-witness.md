# Sound switches were blamed while nobody could vouch for their controller

**Found by** a tester of the core. It came with [the fix of K12](second-controller-vouches.md).

**How it showed.** Two controllers were killed, and started slowly. The third had its majority back, but refused commits as `SWITCH_UNREACHABLE` for up to 7 s, and said to move the tenant off a switch that had no fault.

**Cause.** A controller votes while it loads the ledger, and signed only afterwards. Once their 15 s had run out, the agents held the survivor's orders back, and seemed silent.

**Fix.** A controller notices when no other answers an agent's challenge. For the next 2.5 s it refuses such commits as `TIMED_OUT`, and says why. A refusal to sign doesn't count, since an agent could provoke one.

**Test.** `SilentSwitchTest.norForAnAgentThatNobodyTellsToObeyThisController` fails without it.

**Cost.** In that time a switch that really is dead is not named. This mends only the reason. The refusals themselves had [a fix of their own](countersigning-while-loading.md) afterwards.

**A second reader** ran the first case again, with outages of 0, 12 and 20 s. No commit was refused as `SWITCH_UNREACHABLE`, and 137 got the new reason. Another 19 timed out while they waited for the switch, and said so.
With one controller and one agent dead, the dead switch was still named, 7 times of 7.
