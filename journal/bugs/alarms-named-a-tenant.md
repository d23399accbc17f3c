# Two new alarms named their tenant to every token

**Found by** a tester, by reading.

**How it showed.** The alarms for [pinned versions](pins-stopped-a-tenant.md) and for [a switch in the way](in-the-way-of-other-commits.md) name a tenant and its switches, and were marked as fit for any token.

**The cause.** They were written beside [the fix that keeps alarms private](first-admin-token-and-alarms.md), and didn't use it.

**The fix.** Both carry their tenant. It cost nothing.

**The tests.** The alarm's case in `PinnedVersionsTest` and in `FailedCommitTest`, which failed without it. It was not run on real processes.
