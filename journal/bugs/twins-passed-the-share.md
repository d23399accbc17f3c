# One token filled a whole table of attachments (AC3)

**Found by** a tester, at `9596a51bd`.

**How it showed.** On a switch of capacity 1,000, a token was given 500 attachments without addresses, and one rule for IPv6. Another team's first attachment was then refused as `TABLE_FULL`.

**The cause.** Beside a rule for IPv6, such an attachment takes two entries. `TwinUsage` counted the second against the capacity, and `TokenUse` didn't count it against the share.

**The fix.** From level 13, `TwinUsage` judges a token's share as it does the table, over that token's tenants.

**The test** is `TokenUseTest.anAttachmentThatTakesTwoEntriesCountsTwice`.

**The cost.** Once a token has over half of its share of that table, a commit that adds attachments there reads the slices of the token's other tenants on that switch.
