# A deny that named a second place denied nothing (3-T30)

**Found by** a model testing the clients, at `6a131e5b`.

**How it showed.** During a move, `deny: {from: a-next, to: b}` was accepted with no warning, and the packets from `a-next` arrived.

**The cause.** `EndpointReader` gives a second place its machine's name. `SelectionReader` took the names from the text, so `a-next` was known and selected no endpoint. The same went for `except`, and for a group that only the second place joined.

**The fix.** A side of a rule, or a group, that names a second place without its machine is refused at that line.

**What we didn't do.** Reading `a-next` as `a` would silently cut off the running machine, or widen an allow, at the next drain.

**The test.** `MovesTest.aSecondPlaceHasNoRightsOfItsOwn` and `aSecondPlaceMayBeNamedBesideItsMachine`.

**The cost.** A file with such a rule must be corrected before it is applied or compiled again.
