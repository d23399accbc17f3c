# Network files let through what they seemed to deny (K8)

**Found by** the review of `9aeba45`.

**How it showed.** With no fault and no token: a SYN from the internet's port 443 reached a port that the file denied; a host took the rights of
another VLAN on its port by using its address; and a gateway with `0.0.0.0/0` sent under an inner endpoint's address.

**The causes.** A reply was a clause like any other, so it outranked a later `deny`. Rules can't see VLANs. The longest prefix decided only the destination.

**The fix.** No reply opens a port that a `deny` names. A file whose VLANs on one port may not send the same is refused, with the line. An
endpoint's port drops the addresses of the endpoints inside it. Letting every `deny` outrank replies was rejected: a last line that denies everything would end all replies.

**The test.** `FilterHolesTest`. The model of `CompilerTest` has the first and the last.
In the case that first showed it, the file with a shared port is refused, and none of the three packets arrives.

**The cost.** A gateway takes one more rule for each endpoint inside it. Some files that compiled are refused. A tenant gets the fix when its file is next applied.

**What is left.** A reply over UDP still reaches every port of the client that no `deny` names (`FilterHolesTest.repliesOverUdpReachNoServiceOfTheClient`
is expected to fail). A datagram that was asked for and one that wasn't have the same headers, so only state could tell them apart, and a packet's fate would
then depend on more than one version's rules. [TCP has its own fix](replies-opened-connections.md).

**A second reader** read the compiler for nested prefixes, shared ports and fragments, and found no new hole. With the first or the last part of the fix taken out, `CompilerTest` fails.
