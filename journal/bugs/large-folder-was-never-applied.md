# `apply` of a folder of large files applied none (TC3)

**Found by** a tester, at `879a69dc8`.

**How it showed.** With 130 files of 1,500 machines, most checks got no answer, on an idle cluster.

**The cause.** The command sent 128 dry runs at once, and a token has four at work. The rest waited past their deadlines. Each also fetched a difference that was then thrown away.

**The fix.** A dry run takes a part of the 128 places by its size, so that four files of 64 KiB take them all. Four places for any file would have slowed down folders of small ones. No file's difference is fetched.

**The test.** `ApplyAtFakeControllersTest.onlyAFewLargeFilesAreCheckedAtOnce`.

**The cost.** Several controllers could check more than four large files at a time.
