# Shards stayed with a dead controller while the others had handed over

**Found by** a tester.

**How it showed.** c1 and c2 were handed over, and c3 was killed. Commits got 503s until an operator resumed one, while both said that they were ready.

**The cause.** A controller that has handed over counted as unable to own, however bad the others were.

**The fix.** It ends its handover once, for 5 s, shards have been with a controller that is down and no other could take them.

**The test.** `HandoverTest.aHandoverEndsWhenTheLastWillingOwnerDies`.

**The cost.** Commits wait those 5 s, and the handover has to be asked for again.

**A second reader** reran the tester's script. With c1 and c2 handed over and c3 killed, a commit succeeded within its 10 s, and the two had 30 shards each.
