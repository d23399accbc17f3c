# A restore that was refused had revoked tokens, and didn't say so

**Found by** a tester, by reading. A test of the core then reproduced it.

**How it showed.** `restore --confirm` revokes the ledger's tokens one by one, and then accepts the ledger. If a switch fell silent in between, it was refused as if nothing had changed.

**The fix.** The refusal now says that tokens stay revoked. They are the ones that the operator confirmed, and a second confirmation revokes the rest.

**The test.** `DistrustTest.aRestoreThatIsRefusedHalfWaySaysThatItHasRevokedTokens`. **What it cost.** Nothing.

**What is left.** The exit code is still 3. `token list` shows what is left.

**What failed.** At first only the attempt that had revoked one said so. A tester paused the other controllers, and the repeat after the 503 was refused in silence. Now every refusal of such a confirmation says it.
