# How the built-in switch stores 50 million entries
<!-- topic: Agents and switches -->

## The problem

A full lab holds 40 million rules and about 10 million other entries, and has 32 GiB for everything. As
openflowj objects they would take 760 bytes each. One tenant may have most of a table, with any mix of
prefix lengths, and the switch may not know what a tenant is.

All figures are from a 32-core machine that others were using, at a load average of 30 to 45 unless
said otherwise. Trust the ratios more than the times.

## Finding the entry

`LookupBenchmark`: microseconds for a hop through two tables, going round 100 switches of 17,000 rules so
that the cache is cold. A *group* is the entries that agree on the bits which every entry of the table
matches, which for the agent's rules comes out as the tenant. A *shape* is a set of masks.

| tenants × prefix lengths | 1,000 × 4 | 1,000 × 32 | 1 × 4 | 1 × 32 |
|---|---|---|---|---|
| Scan the group | 4.5 | 3.0 | 49 | 40 |
| Probe a hash for each shape, rounded to nibbles | 8.3 | 12 | 6.8 | 23 |
| Whichever is fewer steps, with exact shapes (`b87b469`) | 4.1 | 3.1 | 7.6 | 351 |
| **Whichever is fewer steps, with rounded shapes** | 5.3 | 2.9 | 6.4 | 22 |

The first two rows are `f31e9f3` with the condition in `FlowTable.lookUp` forced one way or the other. The
scan is flattered: the probe's rule has the top priority, so once it is found the rest are only glanced at.

We first guessed that "whichever is fewer" would be enough. But a probe of the hash costs several cache
misses, and two addresses of any length make 2,112 shapes. Rounding masks down to whole nibbles leaves at
most 162. What is still slow: thousands of entries that differ only in priority share one chain.

## Memory

An entry is nine longs. Masks are shared. Action lists are linked cells of which no two are alike, since
rules repeat a few lists and every stamp has its own. `FabricBenchmark`, 12.75 million entries in four
processes, resident after loading:

| | MiB |
|---|---|
| Parallel arrays that grow by half (`f31e9f3`) | 4,223 |
| Pages of 256 rows | 2,208 |
| **Pages, and `-XX:SurvivorRatio=2`** | 1,859 |

The arrays were no larger than the pages. What we had not foreseen is that the serial collector extends
the old generation rather than collect it, so every outgrown array stayed. Larger survivor spaces let
staged bundles die young. Off-heap tables were not tried: the simulation makes and drops switches by the
thousand, and would have had to free them.

At full size (51 million entries, 2,400 switches, 16 processes) the heap held 96 bytes an entry after a
full collection, and the processes were 7.3 GiB resident, of which 1.7 GiB is sixteen empty JVMs. That
rose to 8.3 GiB after 500 dumps and to 9.1 GiB after probing and one forced collection. We had hoped to
stay well under 8.

Loading took 4.6 µs of CPU an entry at both sizes, compilation included. The smaller ran at 1.4 million
entries a second. The full size was loaded at a load average near 300, and its time, 198 s, says nothing.

## Encoding

`CodecBenchmark`, nanoseconds for a typical rule, from or to each side's own objects:

| | flow-mod out | dump entry out | flow-mod in |
|---|---|---|---|
| openflowj | 1,153 | 1,185 | 470 |
| Straight to and from `Flow` | 222 | 214 | 426 |

So openflowj encodes the control messages and flow entries have a codec of their own, which a test holds
to openflowj's bytes. Reading is no faster, against our guess, though openflowj's result would still have
to be converted. The codec also lets a dump go on past an entry with a Nicira field.

A dump of 17,000 rules takes 22 ms at the median from request to last entry parsed, which is no better than
Open vSwitch. One cookie in 32 takes 1.4 ms, and a bundle of one 0.3 ms.

## What Open vSwitch taught us

The differential test disagreed twice.

- A TCP header that claims more bytes than the packet has reads as having no ports. We now do the same.
- A delete or modify that isn't strict can overlook entries that its own bundle has added. We blamed the
  cookie index; a test of that guess failed, and entries with new masks reproduce it. That is Open vSwitch's
  departure from the standard, so the test avoids it and a conformance test records it.

Since then 400 seeds have agreed: 16,000 bundles, 3,263 of them refused, and 128,000 frames. Jazzer ran
94,000 message streams and 23,000 frames and found nothing, which is a short search. Of seven bugs planted
by hand the tests caught six. The seventh, undoing a bundle in the wrong order, now has a test.
