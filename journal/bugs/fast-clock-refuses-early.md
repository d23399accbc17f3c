# A fast clock got a commit refused early (3-L7)

**Found by** a model testing the ledger.

**How it showed.** At a controller whose clock was 55 s fast, a commit with 60 s and a true `Hitless-Deadline` was refused for good after 5 s.

**The cause.** The header was judged by that controller's own clock. A slow one likewise began changes after their deadline.

**The fix.** The header and the ping go by `AgreedTime`: the own clock plus the majority's last known lead over it. A lead that jumps is believed after 3 s, and until then calls with the header get a 503.

**What we didn't do.** The core's agreed time alone is of no use here. There is none after a long pause, and just after a suspend it is behind, when late requests lie in the sockets.

**What we got wrong.** Beside a dead controller no majority agrees, so the bug stayed, as a model testing this fix saw. A time-out is then shortened by the earliest time that it may be.

**The test.** `CallDeadlineTest`.

**The cost.** Those 3 s of 503s at one controller.
