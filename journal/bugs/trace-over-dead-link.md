# `trace` said "Delivered", and `switch show` "active", over a dead link (K17)

**Found by** the review of `9aeba45`.

**How it showed.** A link was cut, and no frame crossed it. `trace` still ended with "Delivered at", and `switch show` called the link "active".

**Cause.** Both go by the policy and the fabric alone, and their words claimed more.

**Fix.** `trace` says "By the policy it would be delivered", and points to `probe`. A switch or a link is "draining" or "not-draining". With `-o json`, `trace`
keeps the form that it shares with `probe`, so that the two can be compared. `switch show` has since learnt [whether a link works](proving-links.md).

**Test.** `OperatorIT` checks both words, and `KnownCablingBugsIT` traces over a link that is cut. The review's script no longer shows the bug.

**Cost.** A script that looks for the old words in the tables must change.
