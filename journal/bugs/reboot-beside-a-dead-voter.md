# A reboot beside a dead voter stops commits (K38)

**Found by** the review of `9aeba45`, for any restart. [The proof](../decisions/promises-in-memory.md) mended all but reboots. It is still open.

**How it shows.** With c dead, b reboots. a and b are a majority with whole disks, and wait until c is back or an operator forces the start. `IntactDiskTest.aRebootBesideTheLostMemberNeedsNoForce` is expected to fail.

**Why no fix is possible for a reboot without notice.** Take a second history. At the moment of the reboot, a is cut off instead, and b and c commit. Then c falls silent, b reboots with its disk as it was at that moment, and the cut heals.
a and b hold and have heard the same in both. In the second only one disk of three is old, and to start would lose an acknowledged commit. So they must wait in the first too. Agents can't settle it, since those that saw the commit may be silent.

**What failed for a reboot with notice.** [A witness of the clean stop](../decisions/clean-stop.md) was built, and [lost a commit](outdated-stop.md), since the member can run again unseen. Lineages don't help: only c would know.

**What we didn't do.** The leader could make a dead voter a listener, after which a and b are all the voters. But if a then dies and c returns, two of three run and can't commit, which the fault model promises.

**A sibling, now fixed.** A process that was killed after a new leader had cut its log, and before its next note, left a proof that named an entry which was gone. It then waited as after a reboot. The note is now lowered before the cut,
which costs two more writes to memory. `MemberListTest.theNoteOfItsPromisesIsLoweredBeforeItsLogIsCut` shows that. It replaces a test that wrote such a note by hand. To accept any log that ends in a later term was turned down: a disk from just before the cut can do so too.
