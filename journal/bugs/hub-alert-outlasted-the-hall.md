# `HitlessHubDown` outlasted its hall (LG7)

**Found by** a tester, on release 0.9.0.

**How it showed.** A hall's switches left it, and its hubs were stopped afterwards. The alert never ended.

**The cause.** A hall was dropped only when the fabric changed, and a hub that still ran added it again.

**The fix.** `KnownHalls` counts only the halls that the fabric has. It costs nothing.

**The test.** `KnownHallsTest`.
