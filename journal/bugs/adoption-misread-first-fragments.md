# An adoption put first fragments on the wrong side of `nw_frag` (3-T70)

**Found by** a model checking the promises, at `a963ec6e`.

**How it showed.** With `nw_frag=yes` in the old flows, allowed datagrams were lost after `move`. With `nw_frag=no`, denied ones arrived. There was no finding.

**The cause.** They were read as `later` and `not_later`.

**The fix.** No rule can say either, so each is a finding, as `first` was.

**The test.** Two cases of `AdoptionTest.aFlowThatNoRuleCanSayIsNamed`.

**The cost.** The rules for such flows must be written in the network file.

## Fragments that pass a denied port

In Open vSwitch's default fragment mode, the ports of a first fragment read as 0. In a trace on 3.1, a fragmented datagram passed `udp,tp_dst=53 actions=drop`, which stopped a whole one.
The comparison took first fragments for whole packets, so it found nothing, and after `move` that datagram was dropped.

No rule can tell them apart, so no import could keep this. As a finding of the kind `different`, accepting it would hide the true differences. So it has a kind of its own, `fragments`, with one example for a tenant.
What the flows drop is followed again with ports of 0, as a first and as a later fragment, and both must arrive. TCP is left out: a handshake is never fragmented, so no connection to a denied port exists. `back` ignores the kind.
A dump doesn't give the bridge's fragment mode, so the finding names the modes in which it doesn't apply.

The test is `AdoptionTest.fragmentsThatPassADeniedPortAreFound`.
