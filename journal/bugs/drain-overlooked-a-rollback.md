# A drain overlooked a pending rollback (3-F6, 3-J4)

**Found by** two models, one testing the fabric and one checking a record against the promises.

**How it showed.** A commit with a confirm window moved a tenant off a spine. The drain said "safe to unplug", and the rollback then put the tenant back on the unplugged links.

**The cause.** The drain looked at live versions. The one to go back to is collected after 12 s.

**The fix.** It also looks at what the rollback would put back, and waits for the end of the window or a confirmation.

**The test.** `DrainApiTest.aLinkIsInUseWhileARollbackWouldSendOverIt`, which failed without the fix.

**The cost.** Such a drain waits for the window.
