# Short time slices from Linux gained nothing
<!-- topic: Speed -->

**Problem.** In a full-size lab with 11 of 32 cores busy, the threads that carry a commit waited for a processor about as long as they ran. Agents' threads ran for 2.0 cores and waited for 1.7, and the controllers' threads for agents ran for 0.9 and waited for 1.1.
`scripts/measure-threads` now shows both figures. A small commit took 21 ms there, against 7 to 10 in a lab without probes.

**The guess.** A thread that wakes waits for the end of another's slice, which is 2.8 ms. From Linux 6.12 a thread may ask for a shorter slice without any privilege, and then runs sooner but not more.
Controllers, hubs and agents asked for 0.3 ms, for all their threads but the JVM's own. That would also help an agent beside busy virtual machines.
In a C program with five busy threads on four cores, it took a chain of ten wake-ups from 3.8 ms to 1.8.

**It gained nothing.** `lab generate steady --scale 1 --rate 30 --seconds 25 --seed 91001`, with only the tenants that commit and 20,000 probes a second, in turn on 32 AMD EPYC cores that ran nothing else. Each pair of runs had one more option, for both builds.

| median ms | `wide`, `1c535f9c` | with short slices | `small`, `1c535f9c` | with short slices |
|---|---|---|---|---|
| As shipped | 85 | 88 | 22 | 20 |
| Controllers with one helper thread for `Parallel` | 94 | 97 | 24 | 21 |
| Agents with only the quick compiler, as after an upgrade | 96 | 109 | 24 | 25 |

The runs took 6% more CPU, and the call costs a starting JVM about 0.3 s of it. The code is in the commit "Ask Linux for short time slices", and the next one removes it.

**Why not.** The waits are mostly inside a wide commit's own bursts, and there every thread had the short slice. A prepare takes an estimated 0.7 ms of CPU among the controller, the agent and the built-in switch, so 500 of them keep 20 free cores busy for most of the round's 30 ms.
In a profile of agents, the core's work on a write was a tenth of their threads' time. The rest was spread over gRPC, TLS, system calls and timers, with no part over a tenth.

The first row's wide commit spent 9 ms in the client, 6 on the network, 7 being received, 6 queued, 10 beginning, 30 preparing, 6 committing and 16 flipping. The second row shows that the helper threads gain nothing that can be seen in receiving and queueing.
