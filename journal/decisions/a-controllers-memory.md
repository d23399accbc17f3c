# A controller's heap stays nearer to what it holds
<!-- topic: Speed -->

**The problem.** Through `cloud` a controller took 3.8 to 4.8 GiB, and the aim is 2.5. Its metrics in a full-size run of 0.10.0 showed only 600 to 760 MiB live, in a heap of 3 to 3.5 GiB. About 1 GiB more was outside the heap. The heap grew in three ways:

- G1 lets garbage fill the heap before it marks. It then grew the heap to keep 40% free, and counted that garbage as used.
- Once the load had ended, little survived, so new objects spread over 1.7 GiB. That set the peak.
- While loading, pauses took over a tenth of the time, and G1 grew the heap for that.

**The choice.** After marking, G1 keeps between 15 and 35% of the heap free, where it kept 40 to 60%. New objects get at most 512 MiB, which is more than they used under load. Freed native memory goes back to the system every 10 s.

| full-size `cloud`, seed 110101, in MiB | 0.10.0 | a later build without the flags | with them |
|---|---|---|---|
| The largest controller at its peak | 4,185 | 4,544 | 3,681 |
| All three | 11,757 | 12,530 | 9,118 |
| `c2` from its upgrade to the end | 4,298 | 4,655 | about 2,900 |
| Its pauses in that time, in s | 13.9 | 11.0 | 5.9 |

These are one run each, of builds that differ in much else, and the flags were not tried one by one. The last run had shorter queues, which is probably why it paused less.

**What it costs.** G1 marks more often in a smaller heap. We estimate a few hundredths of a core.

**What stands in the way of 2.5 GiB.** The peak is now in the loading of 40 million rules, where G1 still grows the heap to 3 GiB. Afterwards a controller takes 2.0 to 2.9 GiB. Of what is outside the heap, 170 MiB are direct buffers and 130 the JVM's code and classes, and the rest has not been traced.

| not chosen | why |
|---|---|
| A lower `-Xmx` | A full heap stalls every thread, and larger fabrics need the room |
| Marking at a fixed share of the heap | G1 would mark without pause whenever more than that share is live |
| More time for pauses before the heap grows | The p99 counts for more than the memory |
