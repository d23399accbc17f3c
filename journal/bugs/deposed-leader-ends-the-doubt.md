# A deposed leader ended the wait for newer voters (3-T16)

**Found by** a model testing the core.

**How it showed.** The leader's machine was suspended while the cluster grew to five. The other two founders lost their disks, and waited for the new voters.
The old leader woke and said that it led. The three then served without three acknowledged commits.

**The cause.** `KnownVoters` doubted nobody once any answer said that it leads.

**The fix.** The doubt ends only when every majority of the voters has one that runs or has a proof, or by force.

**The test.** `KnownVotersTest.aLeaderThatMayBeDeposedEndsNoDoubt`.

**The cost.** Beside two silent names, a start waits until enough others have caught up, and not only until one leads.
