# A commit waited for its audit entry long after its deadline

**Found by** a tester.

**How it showed.** With `changes.jsonl` hanging on all three controllers, commits with a `timeoutMs` of 1,000 got their 503 after 5.3 s, three times of three.

**The cause.** [The wait for any controller's disk](commits-missing-from-the-audit-trail.md#a-slow-disk) took no account of the deadline.

**The fix.** It lasts at most 1.5 s longer than the commit has left. That is time enough to pass over one silent colleague.

**The test.** It is now `FrontDeadlineTest.aSuccessWaitsForNoDiskLongAfterItsDeadline`.

**What it cost.** A commit that has succeeded gets a 503 sooner while every disk is slow.

**Left.** The same commits are now answered after 2.7 s, which is still late, and a part of U8. A shorter wait would turn successes that come at their deadline into 503s whenever one sync is slow.

**A second reader** only read it. The wait can't be negative, and no success is answered without an entry on some disk.

## A shorter wait

It now ends 0.4 s after the deadline, or after the core's answer if that is later, as the wait for any other silent part does. The 1.5 s were for passing over a silent colleague, and all are now asked at once.
The own disk gets an eighth of the time before they are. The test's colleague takes 1 s, and it fails with the longer wait.

The cost is the one named above: a success or a refusal that comes at its deadline is a 503 if every disk takes over 0.4 s just then. A repeat gets the outcome.
