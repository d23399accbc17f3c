# A release day at 24,000 switches

## The question for separate machines

Four cores carry 1,200 real switches and agents, and 32 would be full at rest with 24,000. **With hubs and with cores of their own, what is the p99 of a release day at 24,000 switches, 100 million rules and 200 commits a second, and where does its time go?**

## The first run

This was one run of a build just before `2517189b`, with 20 million rules, on 24 virtual machines of eight cores. Twenty of them each had 1,200 switches, their agents and a hub.
No probe of 6.6 million was lost. The p50 was 183 ms and the p99 2.8 s. **One commit was wrongly refused,** after waiting 10 s for a switch in the hall of a machine whose host took away half of its cores.
