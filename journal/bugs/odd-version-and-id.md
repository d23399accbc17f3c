# A huge version got a 503, and `..` could be committed but not looked up (C, "Small")

**Found by** the review of `9aeba45`.

**How it showed.** `diff?toVersion=2147483648` got "this controller failed". The request ids `..` and `a/../b` committed, but the HTTP server refuses
such a path, so they could be neither looked up nor cancelled.

**Cause and fix.** `Policies.diff` asked for the version before, which overflowed, ahead of the check that the version exists. It now checks first.
A commit whose id has `..` as a path segment gets a 400, which speaks for that request only. Over gRPC, older ones can still be looked up.

**Tests.** `CommitApiTest.aDiffToAVersionBeyondAnyIsNotFound` and `aRequestIdIsTakenOnlyIfAPathCanNameIt`. The review had no script. The cost is those few ids.

**A second reader** tried about 290 odd ids, and versions up to 2^32. No version got a 503, and no id was taken for another. But ids with `..` beside a backslash or before a semicolon, such as `..;a`, committed and could not be named in a path.

**A hole, found by a tester.** The server also takes `..;` and `..` between backslashes for such a segment. Those ids are now refused too, and the test has them.
