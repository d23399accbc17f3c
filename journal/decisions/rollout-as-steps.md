# The rollout reads as the protocol
<!-- topic: The protocol -->

No one class held the commit protocol. Six filled one record builder, in an order that mattered. A waiting commit had 18 mutable fields, and one record, `CoreContext`, gave 39 classes everything.

| change | check |
|---|---|
| One sealed `Wait` for a commit | Seeds 1 to 300 gave the same counters before and after |
| Each step of a wave is a `WaveStep`. `WaveProgress`, `Endings` and the planner return what they find, and only `Rollout` builds and proposes a record | Seeds 1 to 200 gave the same counters, for this and the next together |
| Each class takes what it uses, and `CoreContext` is gone | |

The first change left three fields about lateness, since they were no waits: a commit could be both blocked and queued. They went with [the change of behaviour](../bugs/late-commits.md) that followed.

The last was done by a script, which gave each class what it or the parts that it builds use. The cost shows in the constructors: `Rollout` and `WavePlanner` take eleven arguments each. That is the coupling that the record hid.
It also showed that the planner and the backlog held each other, which they no longer do.

Not every question is free of effects yet. Planning a wave sets each commit's `Wait`, and asking whether a time has come sets the next wake-up.
