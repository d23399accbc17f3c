# Many tenants from one command, and deleting one
<!-- topic: For operators -->

## The problem

`apply` took one file, and a Java process for each. At 1.25 s a tenant, 1,000 took 21 minutes, and every run made 1,000 versions, changed or not. No tenant could be deleted.
`fabric apply` with an old file removed an empty rack and ended a drain without a word. Only a commit's refusal was JSON.

## Who says "unchanged"

| option | for | against |
|---|---|---|
| The controller, in the commit | One call, for every client | The answer would have to be recorded. Otherwise one attempt under a request id could say "unchanged" while an earlier one still waits, and commits later. So it would cost an append, and a new kind of outcome |
| The command compares the file with the stored one | One read | Wrong after a drain, when the same file gives other rules |
| **The command makes a dry run, and reads the tenant if that is empty** | No new promise, and it works at level 5 | Each changed file is compiled twice |

A tenant is unchanged only if its rules and its stored file are the same, its version is in force, and it awaits no confirmation. In every other case the commit is made as before, so exit code 0 still means the same.
For a single file the text is compared first, which spares the second compilation. A request id or a confirm window makes the commit all the same, since its sender will ask for it.

That was not enough. An independent check let a bad file wait for a silent switch, and applied the good one again to undo it. The answer was "unchanged", and then the bad one committed. We had thought of this, and dismissed it because
a commit that is held back can be passed. One that has begun can't. So the queue is now listed first, and a tenant that is in it, or any tenant while a controller doesn't answer, gets its commit.
The check's own case turned out to be the first kind: the good file passes the bad one, which still ends up in force, as in 0.2.0. Every answer is then true, and the command warns that another commit waits.

The dry runs also let one invalid file stop all. A conflict or a full table stops nothing, because another commit of the same run may make way. Such files go last.

## Figures

1,000 files of 2 to 40 endpoints (Pareto), with tracked replies, on 20 leaves and four spines. The machine was crowded, at a load of 100 on 32 cores.

| | seconds |
|---|---|
| The first `apply`, on controllers that had just started | **12.4**, which misses the goal of 10 |
| `apply` with every file changed | 6.9; 6.8; 6.4 |
| `apply` with none changed | 4.7 |
| `plan` | 4.4; 4.3; 3.9 |

The command itself used 5 to 10 s of processor time in each.

## Documents

Files are split at `---`, which in YAML begins a document wherever it starts a line. Each tenant stores only its own, so a line added to the first doesn't change all that follow.
The controller therefore counts lines from the document's start, and the command adds the offset to what messages say. Sending blank lines in front would have changed the stored text, and is quadratic. Our first version added the offset twice to one message, which the test caught.

Several documents opened an old hole again. An operator can store any text as a `source`, and `get --source` printed whatever could not be applied. A second document used to make it so. It would now have changed another tenant under the token of whoever
piped it to `apply`. That check now splits the text the same way.

## Deleting

A deletion is a rollback to version 0 with a mark, so the rollout, confirm windows and `rollback` needed no new code, and the simulation has no new case. The tenant keeps its number, versions, history and request ids.
Erasing them was rejected: a late repeat of an old request would then commit again, and a silent edge may still stamp the old number. The cost is that a deleted tenant's last 100 versions stay on disk, where they count against its token's bytes.
A read gives `deleted` and not a 404, since the caller needs the version, and whether it is in force.

## Fabric files

A file with a `revision` is refused unless it is an edit of the present fabric, so its removals are meant, and scripts that use `fabric get -o json` go on working. Any other file needs `--yes` to remove something or to end a drain.
That plan is not atomic with the change. Adding the revision to the request would make it so, but a repeat under the same request id would then be another call.
