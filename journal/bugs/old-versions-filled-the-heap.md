# Large tenants' old versions filled the heap (LV1)
<!-- topic: Bugs -->

**Found by** a tester, who gave nine tenants of 8,400 machines an edit a second each. The controllers' heaps grew to all of their 6 GiB, and edits took up to 4.8 s.

**The cause.** A commit copies every slice that it changes, and an edit of a network file changes nearly all of them. Every replica keeps the old version until it is collected. A drain began only at twenty old versions, and commits waited only at 32, however large those were.

**The fix.** Each owner counts the entries that only its tenants' old versions have (`OldVersionBudget`). Above four million, a tenant that has over a million of them is drained at once. Above eight million, its next wave waits until it has one old version left or the sum has fallen, and its commits share that wave.
A commit waits for at most half of its time-out, so that it is never refused for this. A tenant in a confirm window is drained but never held, since a confirmation must not come late.

**What is left.** The bound is soft. While a silent switch gives no evidence, commits with short time-outs can still make 32 versions. Tenants with under a million old entries each are bounded only by how fast they can commit. Slices that shared their unchanged parts would end both, and were not tried.

**The test.** `LargeOldVersionsTest` has a tenant of 900,000 rules. Without the budget its two cases reach 15 and 16 live versions, and with it at most 8 and 11. The tester left no script, and the nine tenants were not run again.

**The cost.** Each version that is left takes one pass over its switches. A tenant that is that large and that busy has more drains, and under pressure its commits wait for about half a second.
