# Judging real traffic
<!-- topic: Testing -->

## The problem

The lab's probes are frames of our own making, judged by our own checker. Linux's ping and TCP share none of our mistakes,
but they hide what we look for: TCP sends a lost segment again, and `ping` counts the echo that is under way when it is
stopped as lost.

## The choices

| question | chosen | instead of |
|---|---|---|
| What is a loss? | Frames sent at one host's interface, less those received at its peer's | Ping's summary, which misses TCP. Or TCP's retransmissions, which a change of path can cause with nothing lost |
| Whose packet is this, if addresses are the same? | Each tenant sends with its own time to live | Comparing totals, in which a leak and a loss cancel out |
| Did the path move? | Each spine writes a DSCP, and the next flip waits until both hosts have seen it | Counting commits, which passes if nothing moves. It also paces the test by events, not by time |
| Who tags the hosts' frames? | One more bridge, with fixed flows | VLAN interfaces: the kernel at hand had none. The bridge also let the lab's switches stay as they are |
| Which controller is the zombie? | Each in turn, once it owns shards | The leader, which need not own these tenants |

Only the chosen column was built.

## What went wrong

**The first forger could not have got in.** It wrote the tenant numbers 1 to 3, and the ledger hands out others. The test
passed, and when the agent was changed to trust the forger's port like a link, still no frame leaked. With the real numbers
that same change lets 270 frames through in 40 flips, and the test fails as it should.

**TCP's window is held to 12 kB**, because a link between two user-space bridges queues only 100 frames. So this says
nothing about throughput.

## What it showed

On a machine with a load average of over 300: 0 of 315,284 packets lost in 338 flips, against 2,061 of 17,337 in place. Both TCP
transfers survived in place too, which is why "no reset" alone would have proved little.
