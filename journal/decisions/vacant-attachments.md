# An attachment that is given up is freed at once
<!-- topic: Speed -->

## The problem

An attachment stays its tenant's until the last version that has it is collected, and [that was begun only on demand](collection-on-demand.md). In a full-size run, one that had been vacant for 3 s or more took 671 ms at the median to be used again.
At 200 commits a second on a busy machine, 51 of 2,650 such commits were refused. In `cloud`, an attachment passes to another tenant after 5 s, so that wait would be its p99.

## Three causes

1. **Nothing began until the next tenant asked.**
2. **The demand named the switch**, so every tenant with an old version there was drained. One of those is often wide, and takes thousands of questions.
3. **Every drain on demand counted as held up.** A drain is late if its questions go unanswered for 250 ms, and a late one begins the grace period again. But the 250 ms were counted from the version's last flip, which was seconds ago. So the commit waited 500 ms, however quickly the links answered.

We took the second for the cause. With only that mended, the commit still took 538 ms on the test bench, whose links answer at once. That led to the third.

## The changes

| change | gain by itself, on the bench's clock | cost |
|---|---|---|
| A drain's lateness counts from when it begins | A version that is wanted goes within 300 ms, where a commit had waited 538 | A switch that wakes just before a drain begins no longer gives the version another 500 ms. The evidence is as sound as before |
| From level 11, the demand names the holders (`RoomWanted.holders`) | No other tenant is drained | A commit that lacks both an attachment and room asks for one after the other |
| A tenant on at most 128 switches that gives up an attachment is drained at once | The attachment is free 0.6 s after the flip, and a later commit doesn't wait | One drain, even if nobody wants the attachment: five questions for each link of the tenant, shared with the owner's other drains |

A wider tenant is left to the demand, since it may lose machines several times a second, and each of its drains takes thousands of frames.
`CollectionOnDemandTest` has a case for each. [At full size](../runs/where-the-time-went-on-0.8.0.md#what-the-changes-gained), they took three quarters of the frames out of `cloud`.

Seed 37 of the simulation failed at `648474fc`, with `RIGHT_VERDICT`. In a calm run, a commit waited behind two confirm windows of its own tenant, of about 4 s each, and was refused at its 10 s.
It waited for no attachment or room, so we think that these changes only moved the timing. The manual allows that refusal from level 11, and the check doesn't. Neither was changed, and why the commit didn't go between the windows was not traced.

## Refusals under overload

The wrong refusals of [the full-size run](../runs/cloud-on-0.8.0.md) were put down to late collection. That guess was wrong. In an overloaded run with 360 switches, all 665 said that the attachment *belongs to* another tenant.
That tenant's removal had been sent 5 s or more earlier, but had been turned away with a 503 again and again, and the taker had passed it.

| case | now |
|---|---|
| The holder has given it up, and its collection is late | A 503 at the deadline, unless an edge of the holder is silent and not isolated |
| The removal has been turned away, or has passed its own machine's arrival | Still refused, and rightly by what the ledger says. Only a cluster that keeps up prevents that |

**What failed.** For 10 s after an owner that was behind had turned a commit away, it gave that token a 503 in place of any such `CONFLICT` (`403389466`). An independent run of `audit.load` then had 103 true conflicts answered so,
25 s after its last fault, because one impatient caller kept being turned away. A cloud has one token, and might never have heard of a conflict. It was taken out again.
To be exact, the taker's owner would have to ask the holder's, and neither knows of a call that was turned away before it got there.

## Not built

| option | why not |
|---|---|
| Drain unasked only while attachments have lately been in demand | It saves the frames where none is used again. But the first commit of each spell waits, and how long a version lives would depend on other tenants |
| Take the attachment out of the old version, with no drain | Its last packets would be dropped under a version that delivers them, and agents would need a new kind of row |
