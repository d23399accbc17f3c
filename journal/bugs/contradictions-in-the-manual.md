# Seventeen places where the manual contradicted itself

**Found by** a model that listed the promises of `9af0c8e3`.

**The cause.** Each limit was written on the page of its mechanism, and the stronger sentence elsewhere stayed.

**The fix.** Where the system broke the stronger statement, that is a bug with an entry or a known issue of its own. Otherwise the page is corrected. No test reads the manual.

| subject | which statement holds | outcome |
|---|---|---|
| A commit after its time-out | The API's: it is aborted | A bug: [C7](decided-in-time-lands-late.md) |
| A commit "survives anything" | It needs a majority of the disks | Pages corrected |
| Tokens after a refused restore | From level 6 none is revoked | `cli.md` corrected |
| Changes while no audit file can be written | Commits go on | Runbook corrected |
| Who is needed after a majority was down | A majority with proofs, or else all | Runbook corrected |
| The undos of an adoption | They lose no packet | Bugs 3-Q1 and 3-Q2, mended |
| A move loses no packet | Connections go on, but replies are dropped until the client has sent | Changelog corrected. The rest is 3-X7 |
| A dead agent holds no version | Only of those that its switch doesn't stamp. Its switch is silent | Changelog corrected |
| Removing a pinned edge | It must be off first | Runbook corrected |
| Alerts for wrong or silent links | `HitlessLinkDown` fires | Runbook corrected |
| A pause gives no wrong answer | It must not | Bug U14, mended |
| Unchanged switches are not waited for | They should not be | A bug: K14 |
| A rollback happens "whatever happens" | No outage ends it. A lasting lack of room, or a restore, can | `cli.md` corrected |
| A tenant is charged "for good" | Once deleted, only its history counts | `security.md` corrected |
| Every denial is in the audit trail | Some can be lost | `security.md` says so. The rest is K28 |
| Agents before controllers, from 0.2.0 | `cluster upgrade` can restart the agents alone | Changelog says how |
| Packets while the policy changes | None is dropped | The fourth promise says so |
