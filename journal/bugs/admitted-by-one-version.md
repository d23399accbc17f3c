# A tracked packet was let in by one version and judged by the next (3-R2)

**Found by** a model testing rollouts.

**How it showed.** On Open vSwitch, with no fault. One version admitted a host and dropped all, and the other forwarded all and admitted another host. Around most flips, packets of the first host were delivered.

**The cause.** Table 1 ended in the tracker, so admission and stamp were two cached flows, which are revised apart.

**The fix.** From level 7 the packet keeps its VLAN tag through the tracker, and passes table 1 again afterwards, in the lookup that stamps it. The tenant's entry only names its zone in a register, and fixtures decide by another whether the tracker or the stamp comes next. So table 1 has no more entries than before. A held fragment keeps its first tenant, in case its place has changed hands.

The form of a slice's entries is part of its placement (`EntryForm`), so those of level 6 are still read. After the raise the agent rewrites one tenant at a time, in turn with commits. Zones stay, and so do connections.

**What we didn't do.** Stamping before the tracker would take the place of the port in the Ethernet source, which keeps a stray fragment from passing as another port's.

**The test.** `ConnectionOpenersTest.whatOneVersionLetIntoTheTrackerIsNotJudgedByTheNext`, in which a held fragment makes the moment last, and `aRaiseKeepsConnectionsAndNamesNoOpenerInASeriesFromBeforeIt`.

**The cost.** More lookups when a flow is first translated, and for each tracked packet of the built-in switch. A cached flow has the same one recirculation. Each switch has about 40 fixtures more. A tenant's rewrite is one bundle, however many attachments it has there. None of this was timed.
