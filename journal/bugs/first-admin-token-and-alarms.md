# The first admin token's commits outlived it, and alarms showed another tenant's rules (A11)

**Found by** the review of `9aeba45`.

**The token.** Its waiting commit took effect after `admin.sha256` was deleted. The ledger cancels a revoked token's commits, and this token is not in the ledger.
Now `FirstAdminWatch` notices that the file has changed, and cancels the commits under that name, in every controller's queue. It looks for about ten seconds, since
a commit may be between two owners, and spares those that are younger than a replacement. A controller that starts with no such file looks too.
`RevocationTest` has both cases, which fail without it. In the review's script both commits are now `CANCELLED`.

It costs this: a commit that a new token sends before the last controller has the new file is cancelled as well. If the file is replaced on every controller while that
one is down, none notices, and a commit that had begun runs until its deadline. Giving the token a setting in the ledger would be exact, but would put a record before its first commit and a key into all the others.

A tester read that a controller which merely had never been given the file cancelled that token's commits everywhere, at each start. It now first asks the others, and cancels nothing if one has the file.
`RevocationTest.controllerThatAloneLacksTheFirstAdminsFileCancelsNothing` failed before that. If some don't answer, as the release before doesn't, it cancels after about 2 s.

**The alarms.** The alarm for a rollback that was given up quotes the refused rule, and every token could read it. An alarm now names its tenant, and
`cluster status` leaves out those that the reader may not see. `AlarmPrivacyTest` fails without that. The review's script reads no rule of the other tenant. It costs nothing.

**A second reader** replaced the token while two of three controllers were paused for 14 s. Its twelve waiting commits were cancelled, while the new token's commit and an automatic rollback went through. An operator's token found no other tenant's name in any read or refusal that was tried. That was before the change to what a starting controller cancels.

**A third reader** restarted a real controller that alone lacked the file three times, and then all three together, each time with six more of that token's commits waiting. None of those was cancelled.
