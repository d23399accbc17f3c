# `trace` and `probe` followed another endpoint (A11)

**Found by** the review of `9aeba45`.

**How it showed.** With `lan` at 10.0.1.0/24 and `gateway` at 10.0.1.1, `--to lan` said "Dropped", while real frames reached `lan`.

**Cause.** An endpoint stood for the first address of its prefix, which belongs to the narrowest endpoint that has it.

**Fix.** `PacketOptions.hostIn` takes an address that no narrower endpoint has, for `--from` too, and says so if there is none.

**Test.** `PacketOptionsTest`. The review's script no longer shows the bug. The fix costs nothing.

**A second reader** compared 22 traces between endpoints of random files, with nested prefixes, with what the files say. All agreed.
