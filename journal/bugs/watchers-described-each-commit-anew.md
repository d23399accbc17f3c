# One large commit stalled a token's watchers and reads (LI7)

**Found by** a tester, on release 0.9.0.

**How it showed.** A token had 3,000 watches, and a tenant of 10,000 machines was created. After 72 s, fewer than half of the watchers had the next small commit, and 1,503 watches had failed. That token's read of a tenant with one rule took 54 s.

**The cause.** Each watcher asked the deciding thread for the tenant, and unpacked the whole change only to count it. It did that in one of its token's two turns for large answers, which the token's reads need too.

**The fix.** Watchers share their descriptions (`SharedDescriptions`). One whose few commits are described already takes no turn. Storing the counts in the ledger would have needed a new format, and would have left each watcher its question to the deciding thread.

**The test.** `SharedDescriptionsTest` counts the descriptions and the turns of 3,000 watchers.

**What it cost.** Up to 8 MiB of descriptions, which are kept for a minute.

**What is left.** A page of history that includes a large tenant's first version still works that version out from all later ones.
