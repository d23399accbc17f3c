# An isolation took the last way between hosts (AB3, AB5, OP2, PK7)

**Found by** three testers of 0.9.0, each on real processes.

**How it showed.**

- `switch isolate spine-1` had to wait for a mute leaf. The other spine died, the leaf's agent came back, and the controllers closed the links of the only spine that was left (AB5, OP2).
- An urgent deny isolated the middle of three switches in a row, and cut another tenant in two (AB3).
- `switch isolate` exited with 0 for a leaf that had no machines, but had the peering of two tenants (PK7).

**The cause.** The question was asked when the request came, and not when the links closed. It looked only at links. And it excused hosts that have no other way in the whole fabric, which is right for an operator who reboots the only spine, but not for a caller who never chose the switch.

**The fix.** `Isolator` asks `LastWay` again before the step that closes the links, and stays in `LEAVING` while it objects. Giving the request up was the other choice, but the operator's wish still stands once the other spine is back.
Callers get no excuse for a thin fabric. A peering counts as a way if both tenants have agreed to it and have attachments on other switches.
A tenant's urgent commit may still cut its own peerings, since the manual offers that as the way to deny a peer beside a mute switch.
The same mistake was in edits of the fabric, which counted a leaving switch as a way and so let the other spine's links be removed.

**The tests** are in `LastWayTest`. Five of them failed first.

**What it costs.** A switch with such a peering can't be isolated until the peering has moved. Looking for peerings reads that switch's slice of each of its tenants, once for a command and at most once a second while an isolation waits.
