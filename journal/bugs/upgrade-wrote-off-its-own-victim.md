# A second `cluster upgrade` took the majority down (3-O8)

**Found by** a model testing the operator's tools.

**How it showed.** A mistyped setting kept `c2` down, and the run stopped. The next run took `c2` for a lost machine, and stopped `c3`.

**The cause.** A failing command for an unreachable controller counted as a lost machine, and a new run didn't know who had stopped it.

**The fix.** The lease notes a controller from before its restart until it is back at work. No run writes such a one off, unless the operator names it with `--without`.

**What we didn't do.** A new field in the lease would be dropped by controllers of 0.3.0, which are the ones left running when the first restart fails. So the note is a number in the list of start ids.

**The test.** `RollingUpgradeTest.aControllerThatAnEarlierRunStoppedIsLostOnlyIfTheOperatorSaysSo`.

**The cost.** A machine that is lost during its own restart takes `--without`.
