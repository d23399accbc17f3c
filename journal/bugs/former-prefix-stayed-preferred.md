# A host went on sending from its former IPv6 prefix (3-X8)

**Found by** a model testing Linux hosts, at `9af0c8e3`.

**How it showed.** After a subnet was renumbered, a host with SLAAC preferred both addresses for a week, and the edge dropped what it sent from the old one.

**The cause.** Nothing withdrew a prefix.

**The fix.** The agent notes what it has offered, and advertises a prefix that a host has lost with no lifetime, at its next check and in the later rounds.
A new agent has no such note, so a prefix is now preferred for only 30 minutes.

**The test.** `Ipv6RouterTest.aFormerPrefixIsWithdrawnAtOnceAndUntilItWouldHaveLapsed`.

**The cost.** An edge with such hosts looks through its attachments every 0.8 s. After 30 minutes with no agent their addresses are deprecated, and go on working.

## The rest of its kind

Only a prefix for SLAAC was withdrawn. A host kept a former DNS server and a former prefix on its link for a week, a former MTU for good, and its default route for 18 hours after it had lost IPv6 or DHCP.

**The fix.** `Announcement` lists all that an advertisement says, and `Withdrawals` takes back whatever a stamped version had and the present one lacks. It reads that from the live versions and not from what this agent has sent, so a new agent also withdraws a change that is still within its grace period. Answers to a DHCPv6 information request now ask the host to come back in ten minutes, where its default is a day. The tests are in `Ipv6RouterTest`.

**What we didn't do.** Short lifetimes would need no memory, but a host would lose its route and DNS servers whenever no agent runs for that long. A lease can only be refused when its host asks. To hear that after `dhcp` has gone, the edge would have to take all DHCP of such an attachment, including that for the tenant's own server, and the refusal would take away an address that the file still gives the host. So that lease ran out, [until 0.8.0](lease-outlived-its-dhcp.md).

**What is left.** A withdrawal is not repeated by an agent that starts after the grace period. No option takes an MTU back, so 1,500 stands in for the host's own.
