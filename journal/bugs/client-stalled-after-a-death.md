# The Java client stood still for two seconds when a controller died

**Found by** a full-size run of `cloud`, once the controllers worked off its backlog quickly.

**How it showed.** About 1,700 answers were all stamped within 150 ms, 3.0 s after their commits had been sent, though the controllers had given most of them a second earlier. Until then the client handled 25 failed calls in each 100 ms, and nothing else.

**The cause.** A connection may fail because the cluster's authority has been replaced, so the client reads the authority's file again. It did that for each call that failed, on the one thread that handles all answers. The dead leader had 600 calls.

**The fix.** A failure only marks the file as doubted, and the next tick reads it once.

**The test.** `AuthorityFileTest` covers the one reading. With 600 open calls on a connection that was then reset, the client's thread took 720 and 1,020 ms of CPU in the next 3 s before the fix, and 300 and 370 ms with it.

**What it cost.** A new authority is trusted up to 10 ms later.
