# An adoption put first fragments on the wrong side of `nw_frag` (3-T70)
<!-- topic: Bugs -->

**Found by** a model checking the promises, at `a963ec6e`.

**How it showed.** With `nw_frag=yes` in the old flows, allowed datagrams were lost after `move`. With `nw_frag=no`, denied ones arrived. There was no finding.

**The cause.** They were read as `later` and `not_later`.

**The fix.** No rule can say either, so each is a finding, as `first` was.

**The test.** Two cases of `AdoptionTest.aFlowThatNoRuleCanSayIsNamed`.

**The cost.** The rules for such flows must be written in the network file.
