# Whoever got a deleted tenant's name inherited its peers (11-N17)
<!-- topic: Security -->

**Found by** a reading of the manual, and shown by a tester on Open vSwitch.

**How it showed.** `bank` had `shop` as its peer. `shop` was deleted, and another customer's token made it again. The bank answered ten of ten of the newcomer's datagrams, and had agreed to nothing.

**The cause.** A peering holds only names, and a deleted tenant keeps its number.

**The fix.** From level 13, `PeerConsents` keeps for each tenant that was ever deleted which peers have named it since. `InheritedPeers` refuses the commit that would join a peering on an older consent. That is the newcomer's half, or else the peer's rollback to a version that had its half.
A half that is only changed or moved renews nothing, since the peer's file would otherwise do so by being applied again.

An administrator may join the two, as it could edit the peer anyway. So may the token that made the deletion, unless another has deleted the tenant too: otherwise the newcomer would only have to delete it once more.

**Turned down,** on paper. Refusing only the commit that brings the tenant back needs no state, but two commits get around it. That is all that level 12 has. Reading the deletion from the history fails once that has expired.

**The tests.** `NeighboursTest`.

**The cost.** One small value for each deleted tenant. The check is the owners', so a peer's rollback and the newcomer's half can pass each other if both are judged before either has begun.
