# Can a commit avoid flipping every edge, or one of its two ledger writes?

## The problem

A commit flips every edge of its tenant, so one rule of a 500-switch tenant (`pinpoint`) costs hundreds of writes,
and every commit waits for two ledger appends in a row. A profile at 100 commits/s on 600 switches showed no hot
spot: the time goes into the number of messages, spread over controller, agent and switch.

**None of the three designs below was built or measured.** Each was set aside on an argument, which is given so
that it can be checked. What was done instead is at the end.

## A change to one switch, applied in place

One bundle is atomic, so this looks safe if no packet passes that switch twice. It is, for one commit. Now change
switch X in place, and then switch Y. A packet that passed X before the first and is held in a queue until after
the second sees the old X and the new Y, which is no committed version. Its stamp is the same as everybody's, so no
floor can drop it. Only a delay between the two commits prevents that, and no promise about mixing may rest on a clock.
A flip between them would do too, but then the flips are only moved out of the first commit's latency, at the same
cost in messages, and with a search for loops added to every commit.

## Flipping only the edges whose traffic can reach the change

An edge that isn't flipped keeps stamping the old version, and the floor drops its packets at any changed switch,
even if they would hit only unchanged rules there. So the test is "can reach the switch", not "can reach the rule".
With forwarding by destination, every edge of a tenant reaches every other, and nothing is saved. Where it would
help, the ledger would need a stamp for each edge, and every later commit a new search from each one left behind.

## One ledger write

The begin record exists so that a new owner knows which switches may hold an aborted attempt under the version number
that it is about to use (rule 2). Without it, that version must be confirmed by every switch of the tenant, so any dead
switch blocks every tenant that crosses it. Room and attachments are settled by the begin too.

## What was done

A flip was made cheap instead. The ledger moves only a digest for an edge that merely flips, and the agent writes
the one stamp entry without building the slice's other flows. Waves ([ARCHITECTURE.md](../ARCHITECTURE.md)) let a
busy tenant's commits share one flip. So `pinpoint` still costs more than `small`.
