# The web page said things that were not so (W1 to W9)

**Found by** opening the page beside a real cluster. Its test had a stand-in server that answered 200 to any request, and it read the page once, so it could see neither a wrong query nor a change over time.

| id | the fault | the fix |
|---|---|---|
| W1 | A healthy cluster always had the banner "Out of date", since the query for links had two question marks | The query is passed as one |
| W2 | "1 preparing" stood above "Nothing is under way" | The list comes from `/v1/queue`, with the request and the switches that it waits for |
| W3 | Dead controllers stayed green, alarms vanished, and the banner's time kept advancing | Each part remembers its last good answer. One that fails turns grey and says since when, and controllers' states become "unknown" |
| W4 | An unfit controller was "ready" | It shows the reason |
| W5 | An operator's token saw an "empty" table, and no commits | The page says that other rules are hidden. A watch without a cursor gives the last 20 commits that the caller may see, not those that it may see among the last 20 |
| W6, W8 | No sign of a version that is not in force or will be rolled back, and no policy | The selected tenant shows both, with its network file |
| W7 | Lists were cut without a word | Each says so, and names the command that has the rest |
| W9 | A slow answer replaced that of a later selection | An answer is dropped if the selection has changed |

**The test.** `LiveWebPageIT` keeps one tab open through Chromium's DevTools protocol while a real lab is healthy, troubled and then loses the page's controller. A driver library would have added a dependency for some fifty lines.
For W9 it covers an unknown switch, but not the race between two tenants' answers.

**A later look,** by a model that had written none of it, had Chromium beside a lab with hubs, a mute and then a dark edge, no majority and a restore. It held the first tenant's answers back for W9, and the page never showed them.
It found two more untruths. After a confirmation or a block, the page said that the tenant "has no network file", since it read only the latest version's source. It now asks for the last file, and the test's new step failed without that.
And an unreachable switch was shown at "epoch 0", which is only what the API leaves out.

**Not reached.** One report of a clock alarm that stayed after the whole machine had stalled was not repeated.
