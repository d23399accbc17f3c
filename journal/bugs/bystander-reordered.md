# A few of a bystander's datagrams were reordered on the kernel datapath (3-T83)

**Found by** `audit.kernel`, in the whole check at `d9934316`.

**How it showed.** 9 of the neighbour's 2,583 datagrams arrived out of order in two steps, and about as many of each other tenant's. None was lost, mixed or stale. Two other runs of nearly the same code, and one of 0.5.0, passed on as busy a machine.

**The cause** that we found is Open vSwitch's. If a pass over the cache has taken 250 ms, and a table has changed, the next pass deletes each flow that has had under five packets a second since the last, in place of revising it.
One stall of the guest makes both true, for all tenants at once. The flow's next packet goes to the daemon, and later ones can pass it once the flow is back.

We stopped QEMU for 0.4 s, 25 times, under three flows on a bare bridge with no agent. Each row is two runs:

| writes to an unused entry | stalls | `max-revalidator` | packets that missed the cache |
|---|---|---|---|
| yes | yes | 500, the default | 26, 14 |
| no | yes | 500 | 3, 4 |
| yes | no | 500 | 6, 0 |
| yes | yes | 10,000 | 0, 0 |

With real agents and such stalls, some of the neighbour's cached flows were deleted in 6 of 6 steps with commits, in none of 3 without, and in none of 8 with `max-revalidator=8000`.
**We did not get the neighbour's datagrams reordered again,** since the daemon was quick enough in these runs. A flow that is cached anew does reorder them in the guest: 14 when Open vSwitch was restarted.

**It is open.** The agent could change either of two settings, and changes none:

- `max-revalidator` is also the time between idle passes, which correct [a flow that was installed stale](../decisions/no-purge.md#what-is-left). That would last 8 s after `IN_FORCE`, in place of 0.5.
- `min-revalidate-pps=0` ends the deletions from Open vSwitch 3.2 on, which we don't have. 3.1 reads it as 1, which kept the flows in one step. But it takes away what keeps passes short in a large cache, and after passes of over 1.3 s the daemon lowers its limit of flows. We could not measure that on the kernel datapath.

**The tests.** `audit.kernel` again allows the neighbour no reordered datagram. Its guest sets `max-revalidator=8000`, so that only a stall of 4 s could do this. For a while it excused up to 1%.
`OpenVswitchCacheTest.aNeighboursCachedFlowOutlivesAWriteAfterASlowPass` is expected to fail.
