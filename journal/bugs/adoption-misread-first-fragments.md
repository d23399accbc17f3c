# An adoption put first fragments on the wrong side of `nw_frag` (3-T70)

**Found by** a model checking the promises, at `a963ec6e`.

**How it showed.** With `nw_frag=yes` in the old flows, allowed datagrams were lost after `move`. With `nw_frag=no`, denied ones arrived. There was no finding.

**The cause.** They were read as `later` and `not_later`.

**The fix.** No rule can say either, so each is a finding, as `first` was.

**The test.** Two cases of `AdoptionTest.aFlowThatNoRuleCanSayIsNamed`.

**The cost.** The rules for such flows must be written in the network file.

## What is left

In Open vSwitch's default fragment mode, the ports of a first fragment read as 0. In a trace on 3.1, a fragmented datagram passed `udp,tp_dst=53 actions=drop`, which stopped a whole one.
The comparison takes first fragments for whole packets, so it finds nothing, and after `move` that datagram is dropped.

No rule can tell them apart, so no import could keep this. A finding would hold back every tenant whose flows deny a port, and `--accept different` would then hide the true differences.
`AdoptionTest.fragmentsThatPassADeniedPortAreFound` is expected to fail.
