# The archive's `operator.proto` didn't compile (3-T95)

**Found by** a model checking the promises, at `1099fa37`.

**How it showed.** `protoc` found no `guards.proto` in the archive, so nobody could generate a client from it.

**The cause.** `scripts/package` names the files, and was not given the new one.

**The fix.** It names it.

**The test.** `ReleaseIT.archiveRunsThroughALinkAndItsSampleSettingsAreGood` now looks for every import.
