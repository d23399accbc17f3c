# Edits are compiled while the wave before them is on its way
<!-- topic: Speed -->

## The problem

Twenty callers that add 1,000 machines to one tenant took 10 to 16 s, against a must of 5 s and a goal of 2 s. [The first design](edits.md) blamed the 4.4 ms that each edit takes to compile.
The callers form two groups of about ten, and a group was compiled only once the other's wave had committed. A call so waited for two compilations and two waves.

## The options

| option | verdict |
|---|---|
| Compile a group of edits once | Not built. The versions between would lack their machines, so `get --version`, `diff` and a token's bounds would be wrong about them. Most of a sample's cost is also for each edited switch, and ten edits touch about eight |
| Compile a group's edits side by side | Not built. Only the sample, 38% of an edit, is independent of the edit before it, and not even that if it takes a port for an interface |
| A digest that follows an edit, and slices stored as differences | Not built. The digest is frozen between releases. Storing takes a thread of its own, and no call waits for it |
| **Draft the next edits on top of the open wave** | Chosen |
| **Have nothing read a whole slice that needn't** | Chosen |

A draft holds only for the very policy object that it was made on. Comparing slices would not do: two edits may change no entry, and still leave different texts for the next splice.
So the owner now hands the last draft of a wave of several steps to its own ledger, as it did for a single step. `Policy.followedBy` gives its slices the floors that the other replicas work out.
If the wave is aborted, the object never becomes the committed one, and the drafts are made again. Nothing is drafted ahead during a confirm window, or for a call that names its base.

## What each change gained

The figures are from a quiet machine of 32 cores, with `scripts/measure-edits` or its bursts alone: 20 leaves, whose agents share one process. The first burst of a lab meets cold controllers.
Each row has the changes above it. Only the first and last rows, and the second and third, were timed in turn.

| build | first burst | later bursts | preparing and flipping, in a later burst |
|---|---|---|---|
| 0.8.0 | 14.7, 15.2 s | 12.9, 13.8 s | 82 to 86 ms |
| Drafts ahead | 12.2, 13.1, 19.3 s | 9.4 to 14.0 s | 96 to 128 ms |
| Less reading of whole slices | 10.5, 11.1, 11.8 s | 8.4 to 11.1 s | 79 to 96 ms |
| Agents work from the steps between generations | 9.8, 10.5, 13.4 s | 7.6 to 10.0 s | 63 to 78 ms |
| Four agents to a thread, and not eight | **8.6, 9.1 s** | **7.0, 7.2 s** | 47 ms |

One machine joins a tenant of 1,000 in 52 to 62 ms, against 78 to 97. It joined one of 10,000 in 240 and 258 ms at the third row. In a third run there it took 718 ms, and a removal took 3 s, which was not traced.
**The last row is no gain for a switch that has its own agent process,** which is how production runs. No lab with a process for each agent was timed, and `--switches-per-process 1` now starts one.
A third run of the first row and of the last ended at its limit of 50 s with no result, as did one of the fourth at 60 s. Each was the first run in its checkout, and first runs that ended took 20 to 45 s longer than the others.

These read whole slices for each wave, with their shares of a profile on a crowded machine:

| cause | share | change |
|---|---|---|
| The collector searched for every old entry in the new slice, to learn whether an attachment had gone | 19% of the owner's deciding thread | It compares only attachments |
| Admission decoded every attachment of every edge, for each step | 6% | It skips the places that the tenant has |
| The owner applied a wave's steps again | 6% | It takes the draft |
| Digests of the changed slices | 12% | Large ones are worked out side by side |
| An agent made the flows of all entries that vary between up to 20 generations, twice, and compared them | 28% of the agents | It groups entries by their bits, and makes only those that differ |

## Wrong guesses

- I expected drafting ahead to give 7 s by itself. It gave almost nothing, since the waves then came faster than the agents took them.
- I took the agents' process to have six threads. It had three for 22 agents, each busy for 33 ms of every wave.

## What is left

**The must of 5 s is missed.** A later burst still has 3 to 5 s of compiling on one worker, and the first has 5 to 9 s. That profile is flat: the sample has 38%, reading the edit and its file 35%, and copying and examining slices 18%.
Reading the next edit beside the compiling of this one would take a third off, by that arithmetic. An agent spends about 5 ms on each wave, and each collection makes it write again every entry that is younger than the collected versions.
The ledger still digests and stores every slice that a wave changes whole. `cloud` has not been tried with edits again, and the time of `hitless endpoint set`, which the script now prints, has not been measured.
