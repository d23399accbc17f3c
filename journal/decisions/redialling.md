# How often an agent dials a controller that is away
<!-- topic: Overload and recovery -->

## The problem

On separate machines, with every agent in a process of its own, `release` had a p99 of 272 ms, against 90 on one machine. The election didn't explain it: all of the
100 slowest commits came in the 5 to 8 s *after* a controller had gone and the others had its shards, in planned upgrades too. The switches' hosts went from about 20% busy to
55 to 70% for as long as that controller was down.

`Redialer` lets one agent of a process dial every 50 ms. On one machine, where 240 agents share a process, that is 200 dials a second in all. With a process each it is 48,000,
and each builds a gRPC channel, on the thread that carries the other controllers' orders. **The lab on one machine hid this**, and we had put the slower figure down to the network.

## Options

| | |
|---|---|
| Back off from 50 ms, doubling | Not built. The first dials are the dearest, since their code has never run, and they would all fall in the failover |
| Try a bare TCP connection first | Not built. It is a second way to dial, and a proxy accepts it anyway |
| Have the live controllers say when the other is back | Not built. It still needs dialling for when all are away |
| **A random period, of 50 to 600 ms for a lone agent** | Built in `1288a5e`. Processes of twelve agents or more keep 50 ms |

## Measured

The [full lab](../runs/many-machines.md), seed 7301, one run each. The second had slower machines, which lost 3.7% of their time to other tenants against 0.7%.

| | p50 | **p99** | slowest | hosts busy while a controller is down; otherwise |
|---|---|---|---|---|
| `caed377` | 30 | **272** | 718 | 55 to 70%; 22% |
| `1288a5e` | 37 | **186** | 611 | 32 to 41%; 26% |

The price is that an agent finds a controller that has come back up to 0.6 s later. `RedialerTest` holds both paces.

## A starved agent

In the [guest](kernel-guest.md), a process with 0.4 emulated cores began twelve handshakes at once on one thread. They outlasted TLS's 10 s together, its open streams fell silent behind them, and all began again, for minutes.
gRPC builds its own `SslHandler`, so that time-out can't be set, and a longer one would not have kept the open streams alive. `HandshakeQueue` lets each thread have one handshake under way for each controller.
The next may also begin after twenty of the thread's own turns of 50 ms, which is a second if the controller hangs, and as long as it takes if the thread is starved.
