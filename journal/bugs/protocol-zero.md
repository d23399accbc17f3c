# A packet of IP protocol 0 kept its DSCP, and looped for ever (S2)

**Found by** the review of `9aeba45`.

**How it showed.** On Open vSwitch, any host's packet of protocol 0 passed a rule that its edge had marked it to miss. One such packet
in a tenant's loop went round 13,724 times in 6 s.

**Cause.** Open vSwitch takes protocol 0 to mean that a packet has no IP header. It accepts `set_field` and `dec_ttl`, and leaves the packet as it is.

**Fix.** Table 0 drops such packets, from hosts and from links. No other action changes that header, so they can't be carried rightly:
a hop count could travel in a tag, but the delivered packet would still have the wrong DSCP. The built-in switch gets the same
entry, so that one policy means one thing. `trace`, `probe` and the checker say so too.

**Tests.** `OpenVswitchTest.aPacketOfProtocolZeroNeverGetsIn`, the audit's contract, and the simulation, with the planted bug
`protocol-zero-passes`. The review's script exits 0.

**Cost.** Protocol 0 is no longer carried. A rule with `ipProto: 0` is still accepted and read back, and matches nothing. The entry needs no
format level: an agent adds it at its first survey, one of the release before removes it at its own, and neither touches a tenant's entries.

**A second reader** looked for a narrower fix, and found none. Dropping only where a rule marks the packet or sends it over a link would still overrule a matching rule, and
dropping only on Open vSwitch would leave `trace` wrong for one kind of switch. `plan` shows rules, and promises no delivery. The page on network files now names the exception too.

**A wrong sentence.** The page on formats then said that every malformed IP header is dropped. A tester found that only its lengths are checked. OpenFlow can match neither the checksum nor the version, and rules apply to such a packet as to any other. The page now says so.
