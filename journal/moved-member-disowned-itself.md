# Agents dropped a member that had been moved

**Found by** a tester of the operator's tools, who followed the documents.

**How it showed.** After an added member had moved, its switches were relayed for good. With all three moved, agents redialled without end, and every commit was refused as `SWITCH_UNREACHABLE`.

**Cause.** The documents gave `--moved` only to the others. So the member told agents the address that it was added with, and an agent drops a controller that disowns the address at which it was reached.

**Fix.** A member whose own `--member` disagrees with the ledger names no controllers, and logs why. The documents give it `--moved` too.

**Turned down**, by reasoning: letting its own line win. Where that only spells the address otherwise than `cluster add` did, the others would disagree with it, and the same loop would begin.

**Test.** `MemberWatchTest.aMemberThatMayHaveMovedDoesNotDisownItsNewAddress` fails without it.

**Cost.** If every member is in that doubt, agents learn no new address but from their flags.
