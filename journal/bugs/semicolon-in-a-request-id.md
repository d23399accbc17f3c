# Cancelling `job;2` over HTTP cancelled `job`

**Found by** a tester.

**How it showed.** `POST …/commits/job;2/cancel` answered `CANCELLED`. The commit `job` was refused, and `job;2` took effect. A lookup went astray likewise.

**The cause.** The HTTP server takes what follows a semicolon in a path for a parameter, and drops it before it routes.

**The fix.** A URL with a bare semicolon gets a 400, which says to write `%3B`. gRPC was not affected.

**The test.** `CommitApiTest.aSemicolonDoesNotMakeOneRequestIdAnother`. **What it cost.** Nothing that worked before.

**A second reader** looked up ids with `;`, `/`, `?`, `#`, `%`, `+`, `:` and a space on a real cluster, and each named its own commit. A bare semicolon got the 400 in an id, in a tenant's name and in a query.
