# A switch behind a slow control path was never refilled (S4)

**Found by** the review of `9aeba45`.

**How it showed.** A tenant was built up to 60,000 rules over a path of 2 Mbit/s, and the switch rebooted. After 90 s and 21 MB it had 20 rules.

**Cause.** An agent heard a controller only when a whole message had come, and signs of life wait behind a write. So it asked for a relay, or dialled again,
and either new stream superseded the one with the half-sent write. A slice of over 64 MiB could be built up by commits, and never be sent whole.

**Fix.** From level 5 a batch of over 16 KiB travels in pieces (`OrderPieces`), and each is a sign of life. Counting bytes at the agent would not do: a relay passes on only whole messages.
A relayed piece also counts for the direct stream whose connection it fills, since a new dial would end both. The bound on a stream's queue never cuts a batch that has been begun.
A commit is refused as `TABLE_FULL` if it grows a slice beyond 2,700,000 entries, which one message of the release before can carry.

**Tests.** `SlowPathTest`, `RelayTest.aLargeWriteIsPassedOnInPieces`, `OutflowTest`, `OrderPiecesTest` and `LargeChangeTest.aSliceThatCouldNeverBeSentWholeIsRefused`.
The review's script refilled the switch with 1.5 MB on three connections, and so did a variant in which the agent could dial only one controller.

**Cost.** A large batch is copied once more at each end. Nothing changes at level 4.

**Limits, read and not run.** A piece must get through every second. Reports are not split, so a list of slices must reach the controller within 3 s, which at 2 Mbit/s is some 30,000 tenants on one switch.
No slice of over 64 MiB was sent to a real agent.

**A second reader** refilled a switch with four slices of 30,000 rules over one connection of 2 Mbit/s, which also carried the other two controllers' relayed streams, while six small tenants kept committing.
It took 17 to 19 s, with each slice sent about once, also when a controller was killed or the agent replaced between pieces. Many of the small commits timed out meanwhile, as the documents say.
