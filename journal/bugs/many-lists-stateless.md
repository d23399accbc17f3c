# A tracked file that outgrew its stages became stateless (3-E4)

**Found by** a model testing the fence.

**How it showed.** At 1,100 rules from different lists, unasked segments passed, with no warning.

**The cause.** A file that named no group fell back on rules for pairs, which track nothing.

**The fix.** A file with a tracked rule gets the refusal for too many lists.

**The test.** `GroupsTest.tooManySetsAreRefusedAtTheirLineUnlessRulesForPairsWillDo`.

**The cost.** Such a file must be regrouped, or say `replies: stateless`.
