# One connection used up its tenant's 32,768 (3-N8)

**Found by** a model testing tenant networks.

**How it showed.** Under a rule each way with `replies: false`, a zone counted 32,768 connections and listed 59, and DNS got no replies.

**The cause.** Every allowed request went through the stage that reopens, so the connection was turned round at each change of direction. In user space each dead entry counts until the next sweep.

**The fix.** Only the requests of tracked rules go there.

**The test.** `MovesTest.onlyTheRequestOfATrackedRuleTurnsItsConnection`.

**The cost.** A file must be applied again for it. Until then a [mark](connection-outlived-its-rule.md) spares TCP, but UDP is now turned round [across two switches](connection-the-wrong-way-round.md) too.
