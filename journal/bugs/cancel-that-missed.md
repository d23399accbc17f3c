# `cancel` exited with 0, and the commit took effect

**Found by** a tester.

**How it showed.** In three ways. In the C locale a request id with an accent reached the cluster spoilt, so another id was cancelled. So it was with an id that began with `@@`.
And `cancel --all` passed over a waiting automatic rollback without a word.

**The cause.** The JVM decodes arguments by the locale, picocli takes `@` for a file of arguments, and the API leaves rollbacks out.

**The fix.** An argument that could not be decoded is a usage error. Operators' commands read no files of arguments; `controller` and `agent` still do.
`cancel --all` lists the queue afterwards, and fails if a rollback is in it, or the tenant's window has ended by the caller's clock.
The queue alone was not enough: the tester's script found the gap between two attempts.

**The test.** `TrueExitCodesTest`.

**The cost.** Two more calls for `cancel --all`. No argument can hold U+FFFD.

**A second reader** reran the tester's script. The id that begins with `@` was cancelled, the one that could not be decoded gave exit code 2, and `--all` beside a due rollback gave 3.
