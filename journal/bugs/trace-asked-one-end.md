# `trace` forecast a delivery over a link that was known to be down (3-T71)

**Found by** a model checking the promises, at `a963ec6e`.

**How it showed.** The sending switch's agent was down, and the far end reported the link. For a tenant with explicit paths, `trace` exited with 0.

**The cause.** It asked only the sending switch.

**The fix.** It also reads the list of links that are down, as it did for the underlay.

**The test.** `KnownCablingBugsIT.traceClaimsNoDeliveryOverADeadLink`.

**The cost.** One more call.
