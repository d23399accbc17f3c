# Guards are fixtures, and surveys carry them
<!-- topic: For operators -->

## The problem

Blocking a worm's port took a commit for each tenant: 16 s for 1,000, so most of an hour for 180,000 (worked out). New tenants were not covered, and any tenant's token could delete the block.

## Where they lie

A guard is a few entries of no tenant in table 2, above the stamps. Only packets from an edge port pass there, and only once, so a packet meets one version of the guards with no stamp for them.
Like [the underlay's routes](underlay.md) they are fixtures. So the fence, the flow monitor, the wait for the flow cache, the read-back at a takeover and the refill after a restart needed no new code.

## How they get there

| option (reasoned) | verdict |
|---|---|
| An order of their own from the owner of shard 0, as for routes | The other owners could refill a rebooted switch before that order came. Agents would have to refuse writes until then, which puts that owner on every commit's path |
| **In the survey** | Chosen. It is the first order of every stream, an agent takes no write before one, and its revision already orders controllers that lag |

So a commit's messages and records are as they were. The price is that each controller surveys each switch at a change, and that the routine surveys carry the guards once a minute.
Surveys go out at 2 a millisecond, which alone is 1.2 s for 2,400 switches. While a change of the guards goes out, the rate is 10.

Each controller remembers what each switch has confirmed to it, and records nothing. After its restart, a switch whose agent is dead is awaited again, though it has the guard.
An agent's answer names the revision of the guards in effect, so one of a build that ignores them is never counted.

## Some tenants

A guard for named tenants takes an entry for each, since a switch knows a tenant only by a random number. A pattern such as `test-*` is refused.
Expanding it once would miss new tenants without a word. To cover them, every stamp would need a class, which is on a commit's path.
Two passes through table 2 would make the entries a sum and not a product, but a staged write matches the whole metadata there.

## Room

The ledger doesn't count guards when it admits a commit. The built-in switch's table 2 gets 800 entries more instead, and the manual no longer limits that table on Open vSwitch.
For bridges that still have the limit, a guard is refused if it would not fit beside a switch's stamps.

## A restore

A plain restore would lift a guard that came after the backup, just when nobody is looking at guards. So each guard's first entry has the whole guard in a note, with the cluster's seal.
Hellos show those, and the record that accepts the ledger takes back each that is newer than the ledger's. One that was removed after the backup returns, which is the safe side.
Releasing a quarantined switch with `--overwrite` takes none back.

## Expiry

The ledger's clock removes a guard at a tick, so no wall clock can lift one early. It may last 20 s longer, and longer again by the time that the ticks' records take.

## What the simulation found

The trial probes attachments every 5 ms, wherever any controller has said that a guard is in force. Of its first 300 runs, seed 1312 **failed**: a switch restarted with saved flows from before the guard.
The simulation's switches have no latch, so those forward at once, which Open vSwitch's don't. The trial had left out two faults of strangers, and had missed this third. It now has all three, and excuses a switch only while a stranger's write
among its fixtures is unmended. With that excuse the seed passes under its first faults too. `RestoreLatchTest` shows that the latch opens only together with the guard.

Seed 7102 failed once guards covered IPv6. The trial's two guards then took four entries, and were rightly refused on a switch with room for three. They now name IPv4, and take one each as before. Where tenants leave no room even for that, the trial adds none.

The trial's three endings were drawn at first. After a change of course, no seed below 100 caught the planted loss of a guard in a restore, so they now take turns.

## Measured

**The aim of 2 s for 180,000 tenants has not been measured.** On three cores of a busy machine, `scripts/measure-guards --scale 0.002` gave 306 to 457 ms for 10 switches, in its last five changes.
A run with 240 switches was cut off there before it had timed anything. The work grows with the switches, and not with the tenants.

## Left open

A switch that was down when a guard was added, and whose agent lived on, is refilled from the agent's memory before it is surveyed. It lacks the guard for that moment, and is awaited until then.
