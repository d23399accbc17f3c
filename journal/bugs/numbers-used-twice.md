# Old disks gave a tenant's number out twice (K2)

**Found by** the review of `9aeba45`.

**How it showed.** All controllers started from old disks while the one switch that had seen a lost tenant had no agent. A new tenant got the
lost one's number, and the lost one's packet came out at its host. A second restore of one backup, which heard no switch that had seen the first, repeated
numbers and versions too.

**Cause.** Numbers were counted, and a restore skipped a fixed distance. Both give the same result from the same disk.

**Fix.** From format level 5 a number is drawn from the upper 2³⁰, by the incarnation and sequence of the record that makes the tenant. Those
are random, and alike on all replicas. With L lost tenants, a new one meets a lost number with a chance of L in a billion. A restore adds up to eight
million to the version it skips to, at random, so two restores meet only if a tenant commits its way across the gap.

**Tests.** `OldDisksTest`, which failed before the fix. The simulation now makes tenants after the ledger has gone back with every
switch silent, and judges their numbers; `old-disks-reuse-tenant-numbers` plants the count again. Its own second restore still needs a witness: its margin
is too small for chance, and epochs still repeat without one.

In the review's script none of 250 new tenants got the lost number. In an earlier run of it the cluster was held, which shows nothing.

**Cost.** Numbers have ten digits, and take two bytes more on the wire. The versions last for 200 restores or more, where the epochs last for 400.

## What is left

A version can be used twice after a start from old disks that no heard switch contradicts. No fix keeps the other promises. Take two runs: in one, all
controllers restart with their own disks while a switch is silent. In the other a commit that wrote only to that switch was made first, and the disks
were put back. The disks and all that is heard are the same in both, so the controllers must do the same. In the first run they must take a
commit that leaves the silent switch alone, and give it the next version. In the second, that version is the lost one.

Refusing only the tenants that have a slice on a silent switch breaks that promise in every power cut, and still misses a lost commit that gave a tenant its
first slice there, or wrote to no switch. `OldDisksTest` has the case, marked as expected to fail. The reuse ends when
[one witness is heard](release-skipped-no-versions.md).

**A second reader** holds that argument to be sound, for as long as versions must have no gaps after a plain restart of all controllers. The same reader added what can be
said without knowing: a minute after such a start, `cluster status` at the controllers that took part names the switches that they have never heard (`OldDisksTest`, `LostHistoryTest`).
A reading of the agent's layout and of the uses of tenant numbers found nothing that needs them small or ordered.
After the ledger has gone back, the simulation now also follows packets from every attachment, which must meet only one tenant's flows and hosts. It still can't say
which version they should meet. Its second restore keeps the need for a witness: 400 seeds of that trial passed without it, but chance may fail any other seed.
