# A stream of administrative changes starved all others (TC2)

**Found by** a model that tested release 0.10.0 on real processes, before it was finished.

**How it showed.** A script made 30 tokens a second at the leader. A controller 50 ms away isolated no dark spine in 45 s, could not revoke a token, and refused a new tenant for lack of routes.

**The cause.** An administrative record applies only at the revision that its author has read, and each one raises that. The distant controller was always a round trip behind. Beside a stream without gaps, even that controller's own isolations always came second.

**The fix.** Every controller sees the stale records in the log. Once one controller has lost three times in a row with one kind of record, callers' changes and reports of ready switches wait until it has won, or has not tried for a second (`AdminTurns`). Several that lose go in the order of their first losses.

| option | why not |
|---|---|
| Tokens don't raise the revision | It needs a format level, and a stream of guards or of returning switches would do the same |
| A revision for each subject | Each kind of record would have to state all that it has read, and one that is forgotten is a wrong answer |
| Send all changes to the leader | Isolations and routes are judged by what their own controller has heard |

A second reader found that the first version could starve callers. Reports of ready switches don't yield to each other, so a distant controller's lost for as long as switches kept returning, and every caller's change waited for it. Now any such report that applies ends the turn of all.

**The tests.** `AdminTurnsTest` and `ReadyTurnsTest`.

**The cost.** A distant controller needs about four round trips for a record, and the stream pauses for one or two of them. No format changes.
