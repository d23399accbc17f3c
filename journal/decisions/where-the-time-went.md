# Saying where a commit's time went
<!-- topic: Overload and recovery -->

## The problem

The lab's report listed its slowest commits with one figure each. Finding the cause of a 24 s tail took changing the code and running
again. The metrics time each step, but can't be tied to one commit.

## Options

Only the last was built.

- **Traces** (OpenTelemetry) need a collector, and clocks that agree. The cores may have no clock of their own.
- **Joining the logs** afterwards needs a line for each step of each commit.
- **The answer carries it.** The owner times the phases. Each layer around it (the controller that took the call, its API, the client, the lab's driver)
  knows only its own elapsed time, and gets what the inner ones don't account for. No two clocks are compared, and the parts add up.

The owner works the phase out from its state after each step, and is not told by the code that decides. The list of queued commits uses the same function.
It is given only on request, so that a repeated commit still gets the very same answer.

## What it can't say

What a commit did at an owner that then failed is one lump, `awaitingOwner`. The time of an attempt that lost to a hedge through another owner is
`client`. "Last to confirm" is the last of the batch of reports that completed the step.
