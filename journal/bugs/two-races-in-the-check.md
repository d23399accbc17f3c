# Two failures that the check had by luck

**Found by** the check of `1099fa37` in CI. Both had passed at `d9934316`.

| test | cause | fix | shown by |
|---|---|---|---|
| `OperatorIT.whatHoldsATokenABackupOrTheAuditTrailIsPrivate` | 3-T88: the note `backups/last-fetched` was readable by all, though inside a private folder. The test saw it only if a new test had fetched a backup from the same controller before | The note is private. The test now makes its own commit and fetch, and looks at that controller too | That test, which now fails every time without the fix |
| `MovingHostsIT`, at "start ipv6 DHCPv6" | The lab's host took a default route to mean that it had a link-local address. An agent's first advertisement comes unasked, up to 0.8 s after its survey, and can bring the route sooner. `dhclient` then can't bind, and ends | The host waits for that address first, as `ifupdown` does | A copy of the tour that replaces the agents just before that step: it failed alike on both kinds of switch, and passes with the fix. CI's log was not available, so this is the only cause found that gives that message |

**A third,** found by the check of `23a33db5` in a fresh clone: `EarlierDataIT` failed when two tests unpacked the same earlier release at once. `scripts/build-commit` now takes a lock.
Four such calls side by side failed without it, and passed with it. The check has no test of that.
