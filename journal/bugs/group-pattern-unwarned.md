# A group's mistyped pattern got no warning (3-N15)

**Found by** a model testing network files.

**How it showed.** With `untrusted: [geust-*]`, a deny of that group was void in silence.

**The cause.** Only the patterns in rules were warned of.

**The fix.** The one method that expands patterns gives the warning.

**The test.** `GroupsTest.aGroupsPatternThatMatchesNothingGetsAWarning`.

**The cost.** None.
