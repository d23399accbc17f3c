# The lab's checker ignored `towards` (3-Q3, 3-Q4)

**Found by** a model that traced the mixed probes of [the workload `paths`](../runs/paths.md).

**How it showed.** With 2,400 switches, 0.5 to 0.7% of the probes fitted no version, though the product had delivered them rightly. And a run passed in which a commit that
changed only a rule's `towards` never took effect.

**The cause.** The checker's `Rule.equals` is written by hand, for speed, and was not extended when actions got `towards`. A history that is read from disk shares equal rules, so a
tenant was judged by another's target, and a version by its predecessor's.

**The fix.** It compares `towards`. A full-size history without faults, with 1,500 mixed probes before, then had none. `paths` with its faults has still not passed at full size: the one
run made had no verdict, since its switches ran out of memory.

**The test.** `RuleTest.everyComponentAtAnyDepthIsCompared` varies each component by reflection, so it also covers those added later. It failed without the fix.

**The cost.** One comparison of strings for each pair of rules. Earlier passes of the lab say nothing about the `towards` of a rule that no probe took.
