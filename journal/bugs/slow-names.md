# A silent name server cut an agent from all controllers (S7)

**Found by** the review of `9aeba45`.

**How it showed.** One controller was down, and its name took 10 s not to resolve. The agent lost its streams to the other two
six times in a minute, though it had them by address.

**Cause.** Each dial looked the name up on the thread that carries all the agent's streams and signs of life.

**Fix.** `Names` looks each name up on another thread, once at a time for the whole process. A dial uses the last address that the
name had, and waits only if it never had one.

**Test.** `HostTest.aSilentNameServerKeepsItFromNoControllerWhoseAddressItHasKnown`. The review's script exits 0.

**Cost.** After a name has moved, one dial still goes to the old address.

**A second reader** gave an agent its controllers by name alone. It followed names that moved after 26 s, and came back to two restarted controllers while every lookup hung. Nothing was found.
