# `replies: true` was stateless in files that 0.2.0 would not accept (3-N6)

**Found by** a model testing network files.

**How it showed.** With untagged endpoints, segments that answered nothing reached the client's ports 22, 80 and 3389.

**The cause.** A file's age was judged by its rules and three keys.

**The fix.** Untagged and IPv6 endpoints, a list under `address`, nested addresses on one port, `explicit` and `replies: stateless` count too.
`fabric drain --wait` lists a tenant whose stored file would begin to track, and leaves it alone.

**What we didn't do.** A second place, or a pattern that matches nothing, comes and goes with machines. Tracking that began with a move would cut idle connections, so those don't count.

**The test.** `RepliesTest`.

**The cost.** Such a file is tracked from its next `apply`, and an idle connection is then learnt from its client's next packet.
