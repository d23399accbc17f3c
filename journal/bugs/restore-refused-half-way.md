# A restore that was refused had revoked tokens, and didn't say so

**Found by** a tester, by reading. A test of the core then reproduced it.

**How it showed.** `restore --confirm` revokes the ledger's tokens one by one, and then accepts the ledger. If a switch fell silent in between, it was refused as if nothing had changed.

**The fix.** The refusal now says that tokens stay revoked. They are the ones that the operator confirmed, and a second confirmation revokes the rest.

**The test.** `DistrustTest.aRestoreThatIsRefusedHalfWaySaysThatItHasRevokedTokens`. **What it cost.** Nothing.

**What is left.** The exit code is still 3. `token list` shows what is left.

**A second reader** stopped an agent half way, five times, and each refusal said so. But in the first fix only the attempt that revoked could tell. With the two other controllers also paused for 11 s, that attempt got a 503, and `hitless restore` repeated it.
It then exited with 3 and said nothing of the 11 and 13 tokens that were gone, in two runs of two. Now every refusal of such a confirmation says it.

**A second reader** paused the other controllers again. Twelve tokens were gone, and the refusal now said that revoked tokens stay revoked. It says so too when none was revoked, and it doesn't name them.
