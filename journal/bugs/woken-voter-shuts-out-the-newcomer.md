# A voter that missed a replacement shut the new voter out (3-T14)

**Found by** a model testing the core.

**How it showed.** c3 was paused while c4 replaced c1. Then c2 died. c3 and c4 were a majority, and never elected a leader.

**The cause.** Under TLS a member admits only those on its list, or named in an answer to its own roll call. c3 had nobody left to ask.

**The fix.** A member answers the roll call of one that was added with a signed reference (`MemberReferences`). The newcomer shows these to a member that doesn't know it. One counts if it is newer
than that member's list, and signed by one on that list with a certificate that its address has shown.

**What we got wrong.** All this was first kept in memory, so a restart of either brought the bug back. The references, and the certificates that each address has shown, are now on the disk too (`AcquaintanceFile`).
A stored certificate may have been stolen since. So it counts only while its address is silent, and only for a name that the list lacks, which takes a second key.

**What we didn't do.** Believing any caller with a better log would let every holder of a controller's certificate in, a removed one too.

**The test.** `OutdatedMembersTest.underTlsAVoterThatMissedAChangeLetsTheNewcomerIn`, with neither, either and both restarted.

**The cost.** Under 1 kB in each answer to a member that was added. Such a member syncs a small file after each election, on a thread of its own.
