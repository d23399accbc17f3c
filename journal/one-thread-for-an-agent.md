# Messages cost more than flow entries do
<!-- topic: Speed -->

## The problem

We expected the flow-mods of a wide commit to be the cost, chiefly in the built-in switch. A profile said otherwise. It is of `lab generate steady --scale 0.25 --rate 30 --seconds 70 --seed 8001`
with only the tenants that commit: 600 switches in two processes, on eight crowded cores.

| threads | cores | of which |
|---|---|---|
| The agents' streams | 0.36 | Writing to the socket 21%, waiting and waking 10%. Nearly all the rest is TLS, HTTP/2 and gRPC |
| The controllers' port for agents | 0.32 | Writing 18%, waiting and waking 15%, and likewise |
| The agents' cores | 0.30 | System calls 34%, and translating and encoding writes 22% |
| The switches' OpenFlow | 0.23 | System calls 45%, the tables 14%, the lab's feed 10%, and decoding 5% |

So the work on flow entries is about a ninth of these 1.2 cores. Signs of life were 1,800 a second each way, and writes about 1,600. At full size they are 7,200 and 1,100.

## The changes

**One thread for an agent's streams and switch.** The second thread was there so that signs of life go on while the core works on a very large slice. `CoreRunner` now takes
such steps on a worker instead: all of a switch with over 64,000 rules, and those that meet 64 kB of orders or a reading of 4,000 entries. A large write used to hold up all agents of its thread.

**No sign of life after other traffic.** Writes carry the controller's offers of relays, which agents of the release before take there too. An agent sends its own sign as the answer to the
controller's. It is awake then, and TCP's acknowledgement needs no packet of its own. No time-out has changed, but once after traffic an agent may be quiet for 2.1 s of the 3 s that it is allowed, and not 1 s.

**A flip is the mark, the stamp and one barrier.** The mark goes first, since it is true of the ledger by itself. A refusal other than a slave's leaves the outcome unknown, so no stamp is taken back.
Other bundles keep two round trips. Open vSwitch drops a bundle that is idle for 10 s, and opens a new one for the next message, so a commit that is sent blind could apply only the tail.

Cores, in one run each. Each row includes those above it. Latency on those cores varied fourfold between runs, and says nothing.

| | agents | controllers' port | switches' OpenFlow |
|---|---|---|---|
| Before, twice | 0.66, 0.66 | 0.32, 0.33 | 0.23, 0.23 |
| One thread | 0.66 | 0.32 | 0.24 |
| Fewer signs of life | 0.52 | 0.20 | 0.22 |
| A flip in one round trip, with the profiler on and tests beside it | 0.62 | 0.25 | 0.25 |
