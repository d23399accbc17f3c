# `trace -6` said the opposite of what a ping does (3-N12)

**Found by** a model testing network files.

**How it showed.** With rules about `echo-request`, it called an answered ping dropped.

**The cause.** Its usual ICMP type was 8 in both versions of IP.

**The fix.** It is 128 in IPv6, for `probe` too.

**The test.** `PacketOptionsTest.theUsualPacketIsAPingInEitherVersion`.

**The cost.** None.
