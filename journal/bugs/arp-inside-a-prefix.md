# ARP went unanswered inside an endpoint's prefix (3-N14)

**Found by** a model testing network files.

**How it showed.** A router with `[10.0.0.0/16, 10.0.1.1]` could not reach the endpoint `10.0.1.0/24`. Hosts in an endpoint's second subnet could not find their gateway.

**The cause.** Another endpoint was left out of `proxyArp` if an own address lay inside it. An attachment has one subnet, and only its gateway was answered for.

**The fix.** `proxyArp` gets such a prefix less the own addresses, and the gateways of all other subnets within the attachment's prefixes.

**The test.** `SubnetsTest.arpIsAnsweredForAllInsideAPrefixThatIsElsewhere`.

**The cost.** An entry for each bit by which the own address is longer. The limit of 256 stays, so one address inside a /64 uses all of it.
