# Blank leaves that booted before their spine waited 30 s for their rules (TS1)
<!-- topic: Bugs -->

**Found by** a tester who read [the new refill](../decisions/refill-in-a-window.md) before it was released.

**How it showed.** Twenty leaves came back blank while their spine was still off. Sixteen forwarded between their own hosts after 0.3 s, and four after 30.4 s.

**Cause.** `RefillGate` let 16 unplaced switches be refilled, and each kept its place until a link had answered it.

**Fix.** An unplaced switch waits only while placed ones are being refilled. The tester's script then showed 0.4 s at most.

**Test.** `MassRefillTest.butNotForALinkThatMayNeverAnswer`.

**Cost.** If all switches are unplaced for a while, more slices are sent twice.
