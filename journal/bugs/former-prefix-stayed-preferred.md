# A host went on sending from its former IPv6 prefix (3-X8)

**Found by** a model testing Linux hosts, at `9af0c8e3`.

**How it showed.** After a subnet was renumbered, a host with SLAAC preferred both addresses for a week, and the edge dropped what it sent from the old one.

**The cause.** Nothing withdrew a prefix.

**The fix.** The agent notes what it has offered (`OwnAddresses`), and advertises a prefix that a host has lost with no lifetime, at its next check and in the later rounds.
A new agent has no such note, so a prefix is now preferred for only 30 minutes.

**The test.** `Ipv6RouterTest.aFormerPrefixIsWithdrawnAtOnceAndUntilItWouldHaveLapsed`.

**The cost.** An edge with such hosts looks through its attachments every 0.8 s. After 30 minutes with no agent their addresses are deprecated, and go on working.
