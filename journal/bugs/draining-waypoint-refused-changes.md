# A tenant on a draining switch was refused a new direction (3-J5)

**Found by** a model checking a record against the promises.

**How it showed.** A file with `through: spine-1` got a rule from b to a while that spine drained, and was refused as `INVALID`.

**The cause.** Validation was stricter than the compiler about what a tenant uses already. It overlooked rules with `towards`, and took each direction of a link for a link of its own.

**The fix.** A tenant uses a switch if it passes packets on there in any way, and a link if it sends over it in either direction.

**The test.** `ValidationTest.aTenantThatIsOnADrainingSwitchCanOpenAnotherDirection`, which failed without the fix.

**The cost.** None while nothing drains.
