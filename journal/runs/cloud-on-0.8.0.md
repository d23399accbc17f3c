# `cloud` at full size on 0.8.0: it failed, and is slower than on 0.6.0

One run of `fcfeef0d`, on 32 AMD EPYC cores that ran nothing else. The host took away 0.01 cores, and 26.2 were busy on average. The controllers had no cores of their own.

```sh
./hitless lab generate cloud --scale 1 --seed 80201 --out w
./hitless lab run --workload w --report report.json
```

[The baseline](cloud-baseline.md) ran on another day's host and with other seeds, and its rolling reboots were not planned. So this is no alternating comparison.

| | 0.6.0, three runs | 0.8.0, one run |
|---|---|---|
| A verdict | None | **Failed** |
| Commits refused, of 61,000 | 1,063 to 1,195 | 202 |
| Of those, wrongly | 786 to 979 | **131** |
| Refused beside a dark switch | 23 to 30% | 5 of 2,153 |
| Beside one that fails just then, or is rebooted | 7 to 9% | 8 of 4,377 |
| Beside a mute one | 33 to 45% | 71 of 579 |
| With no faulty switch, all of class `machine` | 1 to 12 | **117** |
| Commits that need no faulty switch: p50; p99 | 136 to 207 ms; 4.9 to 9.0 s | **1,027 ms; 63 s** |
| Their p99 during the controllers' upgrade | 2.3 to 3.4 s | 2.1 s |
| During the agents' upgrade | 5.1 to 10.3 s | **69 s** |
| Probes dropped | 0 to 3,793 | **2,938** of 9.2 million |
| `outOfOrder`, and every other violation | 0 to 18 | 0 |
| Loading | 168 to 182 s | 181 s |
| A controller's memory | 3,333 to 3,343 MiB | 3,399 MiB |

**The refusals beside dead switches are nearly gone, but the cluster no longer keeps up.** The p50 was 0.4 s during the controllers' upgrade (13 to 117 s), 4 s during the agents' (108 to 346 s), 9 s at the leader's kill and 28 s at its pause.
The client made 674,163 attempts, and was told of overload 70,028 times. The slowest refill of a rebooted leaf took 9.5 s.

**The report was not kept.** The drops [were traced later](../bugs/late-returns.md). These were our leads. [Later runs](where-the-time-went-on-0.8.0.md) traced the cause, and showed the second and third to be wrong:

- The wide commits that 0.6.0 refused or held back are now carried out, and so is the work of isolating and returning leaves.
- New agents now compile sooner, which costs more at once. Their upgrade took 238 s, and they held 16 GiB.
- Eleven attempts for each commit look like overload that feeds itself.
- The refusals' reasons were not printed. The wrong ones that we saw add a machine, which fits attachments that were not freed in time. [The change for that](../decisions/vacant-attachments.md) is held back.
- The five dropped probes that we read were last seen on their way to a spine or at one, and one spine did not admit its probe. They did not meet an empty leaf, as the baseline's did.
