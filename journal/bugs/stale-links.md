# The list of links lacked acknowledged edits (3-L8)

**Found by** a model testing the ledger.

**How it showed.** At a follower with a slow disk, 39 of 40 reads after a drain showed the old `draining`.

**The cause.** `LinkHandler` read its replica as it was. So did the 404 for a controller's name.

**The fix.** Both catch up first.

**The test.** `LinearizableReadTest`. None shows the 404.

**The cost.** A round through the log for each such read, which now needs a majority.
