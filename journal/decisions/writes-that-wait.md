# Writes that nobody waits for leave with the next one
<!-- topic: Speed -->

**The problem.** With [less work on the deciding threads](deciding-thread.md), 500 commits a second filled the whole machine. Agents, their switches' control threads and the controllers' port took 11.7 of them.
Most of that is messages, wake-ups and bundles. Yet with 7,200 streams each has under four writes a second, so two writes hardly ever shared a message.

| option | verdict |
|---|---|
| Hold every order for 20 ms | It would merge under a tenth of them, and delay every commit. Worked out |
| The sender holds the orders that are in no hurry | A slice has one write on its way (rule 11), so a held one would block its tenant's next commit. Reasoned |
| **The core doesn't make such a write until its switch gets another** | Chosen. It is computed when it is sent, and a later commit simply replaces it |

Two kinds of write are in no hurry: collections that nothing waits for, and flips at edges that can't meet the change. They wait for at most 500 ms, and only while their owner sends over 150 rounds of writes a second.
Those that free an attachment, or much of a table's remaining room, go at once, since the ledger may give that to another tenant. So does a flip that is two versions behind, whose edge would soon be pinned.

**The gain.** In `WorkloadBenchmark` a commit takes 37.3 messages to agents where it took 51.2, and 49.0 writes where it took 50.7. Each message saved is also an answer and a bundle.

**The cost.** There are 4.6 records for each commit in place of 4.3. The owners' time rose from 1,159 to 1,566 µs in one run each, while applying, which hardly changed, rose by a seventh. The profile puts 4% in the new code.
Old rules can stay a second longer, so versions that fall due together are now gathered for 1.6 s, and not 2.

A planted bug that took away the timer of the wait was not caught by 100 seeds. `WaitingWritesTest` has that case. The one that is kept sends a waiting write after its shard has moved.

## Longer, sooner, and out of a backlog's way

In a full-size `cloud` of 0.10.0, only 149 of 6,200 writes in a second left with another. An owner there sends about as many rounds as the threshold of 150, and a stream gets its next write within 500 ms only one time in five.
We took those for the causes, but mending them raised the figure only to 300. **No write of a tenant waited while any of its edges was pinned, or any of its switches in doubt.** Wide tenants make most of the writes, and 97% of their commits had a faulty switch.

| change | why | cost |
|---|---|---|
| Only the pinned or doubted switch itself is written at once | No answer waits for the others | A new owner finds more flips unconfirmed, and repeats them |
| An owner counts as busy from 30 rounds a second | Sharing pays long before a deciding thread is full | |
| A write waits for up to 2 s | By a model with 0.4 urgent and 0.36 waiting writes a second on a stream, 30% of those that wait then need a message of their own, and not 70% | The last flip comes up to 2 s later, and the 12 s begin only then |
| A collection's writes leave 1.7 s after the end of the first version's grace at the latest | A tester saw that the longer wait, after the 1.6 s of gathering, broke the promise of 14 s | A busy tenant's collections hardly wait |
| Four times a second, the waiting writes of a switch are released if its free room is under four times what they free | The room was judged only when the wait began, and for each tenant by itself | |
| In the first 4 s of a queue of commits, waiting writes leave with no other, and may wait another 2 s | Even a write that shares a bundle costs its agent about a fifth of a millisecond | Under a longer queue they share messages as usual |
| Meanwhile a tenant that has given up an attachment is drained 2 s later, unless a commit asks for it | Those drains were 7 messages for each commit, beside 27 writes | Such a commit waits for the drain |

With all of these, 1,230 of 5,950 writes in a second left with another, in one full-size `cloud`. The changes for a backlog were not measured by themselves.

**What is left.** The drains that free attachments unasked are still 1,470 questions and as many reports in a second, a quarter of the messages that are no signs of life. Each asks over all of its tenant's links in each of at least four rounds.
And the search for a drain's longest path takes a worker about a second for each version of the tenant that grows by 1,000 machines.
