# The tenant's owner compiles network files, on a worker
<!-- topic: For operators -->

## The problem

Only the command line could apply a network file. It read the fabric, the tenant's policy and its history, compiled, and sent every rule with a `baseVersion`. So a script with curl
could not use files at all, a file was refused whenever any other commit came first, and no controller could move a tenant off a draining spine by itself.

## Where to compile

| option | verdict |
|---|---|
| In the API's thread, at the controller that takes the call | It would send rules and a `baseVersion`, as the client did, and so keep the needless conflicts. A retry at another controller would compile to other rules under the same request id. It would also need fair shares of its own. Reasoned, not built |
| In the ledger, from a record that holds only the text | The smallest records. But every release would have to compile alike for ever, on every deciding thread. Reasoned, not built |
| **At the owner, where a rollback is already turned into edits** | Chosen |

A rollback was already a call without a change, which a worker resolves against the committed policy and the history. A file is a second such call. Tokens and tenants take turns
for the workers, a result is thrown away if its policy has changed, and dry runs take the same way, all with no new code. The record holds the edits, so the compiler may change freely.
A commit that brings no file pays two tests of a field, and no message or sync.

`recompile` is the same call with the tenant's last file. Finding that file in the history is one function, `StoredFile.lastIn`, which the controller feeds from its archive and the command line from the API.

## What followed from it

- **The fingerprint is of the text, less its comment lines.** Each `get --source` ends in a comment of its own, and a repeated `get --source | apply --request-id` must join its first attempt.
- **A saved plan holds edits, not the file.** It promises exactly that change, and the fabric may change before it is applied.
- **Warnings are stored with the version**, and read back after the outcome, so the queue and its answers know nothing of them. A retry by `sameAs` doesn't get them.
- **Files that follow each other share a wave**, as far as a fifth of a second of compiling goes. Each is compiled against the draft of the one before. After any other change a file waits, since it needs the history. Before they shared, three busy tenants had a p99 of 17.5 s on an overloaded machine, where small changes had 3.8 s.
- **Below level 6 the command line still compiles**, with the same classes, because an owner may be of the release before.
- A file that waits while a block lands is now compiled again, and keeps the block. It used to be refused with `CONFLICT`. Its test now expects the commit, and still requires the block to hold.

## Anybody's text

An exception on a worker stops the controller, and the client would then send the same file to the next. So any exception from the compiler becomes a refusal.
`Effort` bounds reading and compiling to about a million entries. Aliases make that necessary even for small files: 200 kB can name 180 million clauses.

The first bound counted work as it was done. A file of 1,000 endpoints that allowed everything then kept a worker for 16 to 23 s before it was refused, and its caller was told to try a longer time-out.
Such a file now compiles to [stages](stages.md), and one that is still too large is refused from a count, in 0.2 s.
Following blocks to the endpoints that moved compared every block with every two endpoints. It now finds the moves once, and counts its work.

Beside four callers who sent dry runs of 1,000 endpoints without pause, under the same token, a small tenant's files came into force in 81 ms at the median and 195 ms at worst. Alone they took 86 and 130 ms (60 commits each, on a busy machine).

The simulation empties tenants by a file with no endpoints, which takes such a call through handovers and retries. Other files are not in it, since its checks of tables don't know attachments with addresses. The lab's `groups` workload has them.

That changed the course of some seeds, and seed 30 then broke `FOREIGN_WRITE_MENDED`. A stranger flushed a switch whose links were still closed, the links answered 2 ms later, and the agent rightly left them open.
The check wanted the closing entries back. It now lets go of just those two, for a link that was closed only for want of an answer, and has given one.
