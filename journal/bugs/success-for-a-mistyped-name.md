# Four commands exited with 0 though they had not done what was meant

**Found by** testers, as leads that they had seen once or only read. Each was then reproduced against a stand-in for the controllers.

| how it showed | the cause | the fix |
|---|---|---|
| `fabric remove` of a mistyped switch or link succeeded. An operator would then unplug a link that is still in the fabric | To the API, removing what isn't there is a repeat | The command reads the fabric first, and sends nothing. With `--request-id` it may be a repeat, so it only warns. The API is as it was |
| `rollback TENANT --to 0` of a mistyped tenant made that tenant, and the one that was meant kept its rules | Version 0 is every name's empty policy | The command looks the tenant up first |
| `cluster raise-level` succeeded at level 4 when a controller of `9aeba45` answered | That one knows no higher level | The command exits with 3 unless the level is its own |
| `cluster wait` returned while `cluster status` called a controller unfit | It looked only at the shards, which a sick controller keeps until another can take them | It waits for that too |

A change in JSON whose tenant or comment was the word `endpoints` was also read as a network file, and refused. Only a key of that name counts now.

**The tests.** Five in `TrueExitCodesTest`, which fail without the fixes.

**What it cost.** One more read for the first two. A `fabric remove` that is run again without a request id exits with 1.
While all controllers are unfit alike, `cluster wait` holds an upgrade back until their probations are over.

**A second reader** gave mistyped names to `fabric remove`, `drain`, `undrain` and `capacity`, `rollback`, `switch evict` and `release`, and `token revoke` on a real cluster. All failed, but for `fabric remove --request-id`, which warned, and `rollback --to 0` of a true tenant still works. `raise-level` and `cluster wait` were only read.
