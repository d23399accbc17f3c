# `replies: true` was stateless in files that 0.2.0 would not accept (3-N6)

**Found by** a model testing network files.

**How it showed.** With untagged endpoints, segments that answered nothing reached the client's ports 22, 80 and 3389.

**The cause.** A file's age was judged by its rules and three keys.

**The fix.** Untagged and IPv6 endpoints, a list under `address`, nested addresses on one port, `explicit` and `replies: stateless` count too.
`fabric drain --wait` lists a tenant whose stored file would begin to track, and leaves it alone.

**What we didn't do.** A second place, or a pattern that matches nothing, comes and goes with machines. Tracking that began with a move would cut idle connections, so those don't count.

**The test.** `RepliesTest`.

**The cost.** Such a file is tracked from its next `apply`, and an idle connection is then learnt from its client's next packet.

## The exception is gone

The manual's own first file still had the earlier form. Unasked segments from its server's port reached the client's ports 22, 80 and 3389. Release 0.7.0 tracks in every file (`RepliesTest`).

Stored policies keep their rules, so somebody must be told. `OutdatedPolicyWatch` looks at each tenant's last file and policy, an alarm names those that it finds, and `hitless recompile --outdated` compiles them again (`OutdatedPolicyTest`).

| other option | why not |
|---|---|
| The controllers compile them again by themselves | Tracking that begins cuts idle connections, and the operator should choose when |
| Raise the alarm at level 9 | `cluster upgrade` stops at any new alarm |
| Search at every start | It reads every policy, and controllers restart weekly. It takes 200 tenants a second, and a file in the data folder notes that none is left |
| Track only from level 10 | It would keep the code that judges a file's age. Release 0.6.0 runs tracked rules as they are |

A rollback to an untracked version, after the search has ended, raises no alarm.
