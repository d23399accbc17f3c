# Handover that is fenced by an epoch, and reconciles
<!-- topic: The protocol -->

## The problem

When a controller fails, its successor doesn't know what the switches hold, and the old one may only
be paused. The usual cure is to wipe and reinstall, which tenants see as an outage: Faucet wipes on
reconnect, Antrea rewrites every flow on restart, and OVN lost 141 of 2,023 probes across a default
agent restart. Reading everything back instead takes 800 s for 40 million rules at the 50,000
entries/s that a fabric can spare. Controllers ship weekly, so this is routine and not an emergency.

## Options

The figures are from experiments made before any of this code.

| question | option | verdict |
|---|---|---|
| Who may write? | OpenFlow roles | Four ways round them were found on Open vSwitch: a connection may write without asking for a role, a demoted one may ask for EQUAL, an equal generation is accepted, and a restart forgets it. They only fence an old agent |
| | A lease, or Raft's "am I the leader" | A leader that wakes from a pause still says yes. Checking and then writing is a race |
| | **An epoch on every write, checked by the agent** | Needs no clock. P4Runtime does likewise |
| Who owns what? | A master per switch (ONOS) | Every wide commit would span controllers |
| | **An owner per shard of tenants** | No commit spans two, and the fan-out is still spread |
| Where is the truth? | etcd | Failed over in 0.35 to 0.5 s, as Ratis does, but is a second service and gives no warm standby |
| | A Raft group per shard | One log took 7,500 entries/s against the 5 commits/s needed |
| | **One embedded Ratis group** | Every controller has everything, so any can take any shard at once |
| What does a new owner do? | Read everything back | See above |
| | **Finish what the ledger shows open, and compare digests behind it** | Reads no rule, and commits flow at once |

## The choice

The bold rows. The epoch is the version of the ownership map, one number for the cluster. Ledger
records are fenced as switch writes are: each names the tenant's revision and the epoch that its author
read. So the log may lose, delay or repeat any record, and the only way to learn a record's fate is to
see it applied.

## What the plan had missed

These came out of reasoning through the code as it was written, not from a failing run.

- **"The shard is still mine" is not enough.** If a shard leaves and comes back, a record from the first
  tenure could land in the second, and what the owner knew of the switches is void. The map therefore
  records since which epoch each shard has been with the same start of the same controller.
- **The survey has to go ahead of writes.** A survey brings a switch its link ports. If it is fenced and
  the next write, under a newer epoch, is not, a blank switch confirms a prepare that no packet could
  reach. So a stream sends a survey before any order under a new epoch or fabric.
- **A paused leader would think that everyone else went silent.** Time for which a controller itself stood
  still is not counted against its peers.

## A known limit

The alarm for a ledger that has lost data (a switch with a higher epoch than the ledger's) sees only
losses that span an epoch, and only until restarts have raised the epoch that far again.
