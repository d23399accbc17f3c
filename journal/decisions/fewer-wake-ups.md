# The agents of a process share their wake-ups
<!-- topic: Speed -->

## The problem

[An agent's cost is its wake-ups](a-thin-grpc-client.md#the-problem), each of which finds the caches cold. A process of 48 agents had six threads, each busy for 5% of the time, so hardly two events shared a wake-up.
At full size those were 300 threads, which also competed with the three deciding threads as equals. A question over a link was followed by a barrier that nobody waited for, and a check made two system calls.

## The changes

They were measured like the thin client, and with it. The figures are for each agent and second.

| change | gain by itself | cost |
|---|---|---|
| One thread serves up to 50 agents, where it served four | From 12 wake-ups to 8. From 3.63 ms to 2.83, 3.53 to 2.99, 3.96 to 3.36, and 3.97 to 3.48 | The writes of one process's agents are made in turn. A process with one switch gains nothing |
| Checks and signs of life are timed by one tick of 200 ms (`SharedTimer`); requests to a switch share a system call; frames get no barrier; and a sign of life passes no Java streams | Together, from 3.48 ms to 3.11, and from 8.4 wake-ups to 7.2, in one run | After a late check, the next may come 100 ms early |

With the thin client, that run had 3.11 ms where 0.10.0 had 4.32. In one full-size `cloud` each, on different hosts and with other changes, the agents took 8.8 cores after the leader's kill where 0.10.0's took 12.5.

**About half of that gain is only for processes with many switches, such as the lab's.** An agent on a real switch has its process to itself. It gains nothing from the shared thread, and from the tick only when its check and its signs of life fall together.
It gains the thin client's 15%, and the barrier and system call that each round of questions no longer needs, which were not measured by themselves.

**One switch holds up the others of its thread** only while its messages are encoded or copied. Long steps of its core run on a worker, and calls that wait for a disk, a database or Open vSwitch have their own threads, as before.
At full size, with 48 agents to a thread, `cloud`'s paused, slow and rebooting switches caused no refusal elsewhere. The agents' upgrade took 248 and 210 s in two runs, and 240 s in that of 0.10.0, whose host was slower. So it is no quicker. A controller that restarted got its streams back as soon as before.

**Takeovers and handshakes keep their six lanes.** With one lane for the one thread, a process took over in 28 and 34 s where six threads took 25 and 26, on four crowded cores. With six lanes it took 23 s, beside 27 s for 0.10.0.

## Not built

| option | why not |
|---|---|
| A quicker takeover | It takes 10 s of CPU for 48 agents: 3 to compile, 4 on their thread, and the rest to start. Of the 4, handshakes are a quarter, reading what was written meanwhile a tenth, and nothing else over a twentieth. Only the 0.1 s for loading a signed jar were taken out |
| An answer that doesn't wait for the third record | That record is why flipping takes twice as long as preparing: the phase is one round of writes and one append. Without it [a new owner may take back what is in force](in-force-after-a-takeover.md) |
| A bundle in one round trip | A switch leaves out a message that it rejects, and would commit the rest |
| No question about the fragment mode after other traffic | It is also what shows that a switch hangs, which would be noticed a check later |
| Slower rereads of the tables | They are 5 to 13% of an agent's time, most of it in the first cycle after a slice was written. But they find what the flow monitor missed |
