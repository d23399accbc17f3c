# Hardware that had been replaced got its deleted flows back (3-T19)

**Found by** a model testing the operator's tools.

**How it showed.** After `switch replace`, the old switch's flows were deleted as the manual says. Its agent, which the manual didn't say to stop, put them back. Cabled again, it served a deleted tenant and lacked a guard.

**The cause.** An agent that was turned away only complained, and went on mending.

**The fix.** One that is turned away for `WRONG_DATAPATH` puts back no slice that is gone, also after a reboot, until it is surveyed again. The manual now says to stop it.

**What we didn't do.** Deleting the slices at the refusal would cut the tenants off if `switch replace` comes before the cables are moved.

**The test.** `RefillTest.hardwareThatHasBeenReplacedStaysEmpty` and `itAlsoDoesAfterAReboot`.

**The cost.** None.
