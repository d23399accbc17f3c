# What stands between the network and the deciding thread
<!-- topic: Overload and recovery -->

**Problem.** One thread decides everything, and 2,400 agents, two peers and any number of clients talk to it. Nothing that
one of them does may delay a commit of another, or grow a queue.

## Handshakes have two threads of their own

When a controller starts, or a network mends, every agent does a TLS handshake at once, and each certificate is checked in
Java. Both ways were run: one controller, small commits on twelve connected stand-in agents, while 2,400 more connected
from another process as fast as they could. Runs alternated, on a shared and very busy machine (load 115 to 175 on 32
cores).

| certificates checked | commit p90, ms | slowest | all connected after |
|---|---|---|---|
| on the network's threads | 852, 650, 589 | 1,083, 1,058, 1,330 | 15, 10, 8 s |
| on two threads apart (chosen) | 443, 357, 323 | 571, 762, 495 | 14, 8, 7 s |

So it halves the harm and doesn't remove it: the rest of a handshake, and setting up 2,400 HTTP/2 connections, still
share four threads with the commits. The loser is `MembersPort` with `.directExecutor()` in place of `.executor` and
`.callExecutor`; it was never committed. Afterwards the controller used 0.3 to 0.5 of a core with the 2,400 streams idle,
just after the crowd, with a sign of life each way twice a second.

## Silence is counted in checks, not in seconds

A controller that wakes from a pause would find every stream silent and end them all, causing the crowd above. So a stream
ends after five checks in a row that heard nothing, the checks run at a fixed delay, and a stream whose messages are
waiting for the deciding thread is never silent. Reasoned, not compared.

## Two connections to each peer

A forwarded change can be 24 MB. Heartbeats behind it would make its sender look dead and move its shards, so messages
over 64 KiB have their own connection. Reasoned, not compared.

## Our own JSON, and gRPC as bytes

The plan was the HTTP server's transcoding with protobuf's JSON parser. That parser accepts text that isn't JSON, builds a
tree of the whole body, and names the type of a bad field but not which of 200,000 rules has it. A reader and a writer of
about 200 lines on Jackson's streaming parser replace it, and a property test holds the reader to protobuf's own on all
that it accepts. The routes still come from the `.proto` file, and the OpenAPI description from the routes.

gRPC requests cross the network's threads as bytes and are parsed on the call's own virtual thread. That showed something
we had missed: protobuf ignores unknown fields, so a newer client's extra match field would have been dropped, and the
rule would have let more through. Both encodings now refuse them.

## A restore is held in the ledger

A restored ledger is behind the fabric, and the alarm for that compares epochs. But a backup taken in the current epoch
passes that check, and the controllers would quietly undo every later commit. A flag or a marker file would hold only the
controllers that had it, until somebody restarted one without. So restoring writes the hold into the ledger's own state,
and every replica keeps agents away from its core until an operator confirms. The preview asks each agent under the
agent's own epoch, which passes its fence without moving it.
