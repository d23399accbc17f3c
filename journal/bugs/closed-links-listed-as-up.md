# Links to a distrusted switch were listed as up (3-T102)

**Found by** a model testing the operator's tools.

**How it showed.** After `restore --confirm --without-unreachable`, `link list` said that no link was down, `switch show` said `proven`, and `trace` forecast a delivery. No packet crossed those links.

**The cause.** The states came only from the faults that agents report. An agent sees no fault in a link that it was told to close.

**The fix.** The list, and so `trace` and `plan`, and `switch show` also ask the ledger which ends it has closed, by the rule that makes the surveys. Such a link is `closed: distrusted`.
The metric `hitless_links_down` still counts only faults.

**A regression,** found by a model testing that fix: a link between two quarantined switches was called closed, though neither gets the order. An end now counts only once its hello, or a survey that it has taken, shows it closed.

**The test.** `ClosedLinksTest`.

**The cost.** The API has one more state of a link. A list of links takes one pass over them on the deciding thread.
