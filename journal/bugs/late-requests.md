# A request that was held up is not begun

**The problem.** A commit with 2 s went to a controller that was paused for 10 s. Its client gave up, got a 404 for it elsewhere, and committed a
deny. The controller woke, read the request from its socket as if it were new, and removed the deny, in 5 of 9 trials.
[An earlier entry](time-out-starts-late.md) said that this time "can't be known". That was wrong: a process can know that it stalled.

Reading the way of a change showed four more places where its time began afresh:

| where | what is done now |
|---|---|
| A socket of a stalled controller | Each network thread ticks every 50 ms, and notes gaps of 400 ms or more (`StallClock`). A call is charged with the longest, from 20 ticks before its headers, or its connection's handshake, until it begins |
| The network, or a proxy | The header `Hitless-Deadline`, which our client always sends |
| Between the API and the core, for a change that is not a commit | It takes its deadline into the core. A record that is held up after that names the revision that it read, so it can't follow a later change |
| On the way to the owner, from a controller that has just started | If the only clock readings were held up with the call, they dated it late by as much. The owner now also uses the time of its own that a reading echoes, which bounds the error at 1 s, and passes over a commit until there is one |
| A handover without a request id, on its way to its controller | It is given an id, so the order is void once the attempt has ended |

## Options

**Only date the request back**, to the stall's beginning. A trial of that had 0 of 9. But a fresh request that is read just after the stall is
misdated too, and if its time-out is under 250 ms, or it has a moment left, the core records `TIMED_OUT` against its id. So a call that may have lost
more than a quarter of its time gets a 503 from the API, before anything is recorded. With less it is dated back.

**One clock for the process.** One network thread can be held up alone, and it is the reader that knows when it has caught up: it reads from every
socket between two ticks. The window is counted in ticks, so that a second pause can't use it up. Chaining stalls that are close together was
dropped on paper: a controller that stalls every second would date every call further and further back, and refuse them all.

**The deadline as a field.** The release before refuses fields that it doesn't know, and there are 19 kinds of request. A header needs no format level.

**The deadline by the client's clock.** A client whose clock is a minute slow could then commit nothing. Ours reads each controller's clock from its
pongs, and takes the bound that is never early. The agreed time of the cluster is no use, since a controller has none after a long pause.

**Dating a call back to its deadline less its time-out.** That would have needed no second rule, but the queue turns away a commit that has lost most of
its time. So a deadline of 2 s with the default time-out would never have been served. The deadline shortens the time-out instead.

**Always waiting for an echo** failed seed 68010, whose commits come within 50 ms of the founding, and were repeated only half a second later. Echoing a new
start's first reading at once mended that seed, and not 68045 or 68055. A message can't be older than its receiver, so a controller needs no echo in its first second.

**Adding the gaps up, for every connection.** That was built first, and failed `OverloadTest` on a busy machine: a commit on a new connection got the 503
for 2.8 s of stalls. A lone controller that lost 400 ms seven times in 20 ticks would have turned every change away for as long as that lasted. Now only the
longest gap counts, and none from before the server's part of the handshake. The tests' HTTP client repeats this one 503, which says that nothing was begun.

## Result

The same trial on real processes: 0 of 9 commits were begun. With the stall clock turned off, all three tests of a stalled thread fail. Seeds 68000 to 68299 pass.

## Cost

No message, record or sync for a commit. A change carries a header of 46 bytes, and reads the clocks a few more times. Four threads wake 20 times a second. For a
second after a long stall a controller answers changes with 503.

## What is left

A stall of under 400 ms is not seen, and of several that a request lies through only one counts. Without the header, delay in the network is not seen either, so only cancelling makes a 404 final. A machine that
is suspended stops its stopwatch, so a commit that the core had already taken keeps the time that it had left. The simulation has no sockets, so the
planted bug is one of the process tests: `stalled-request-begun`.
