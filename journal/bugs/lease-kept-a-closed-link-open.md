# A lease kept a closed link open (9-T6)
<!-- topic: Bugs -->

**Found by** the first run of the audit under load that isolated a switch on Open vSwitch beside nothing else:

```sh
python3 -m audit.load --seed 81004 --network-files --forge --dataplane ovs --quick-compiler --rate 12 --probe-rate 400 --seconds 110 --gap .6 \
  --faults dark,dark-intact,planned-reboot,long-mute,urgent-deny,handover
```

385 probes met two versions, and 114 packets met a version that was no longer in force. All of them came out at an isolated leaf: for 8 s at one that was mute, and for under a second at one that was being refilled.

## The cause

Controllers close a link by leaving it out of a survey, and the agent then removes the entry that outputs to it. But [a link's lease](../decisions/link-leases.md) is a second entry that outputs there, and the entry that leads to it has a higher priority.
The agent kept that for every link that was *proven*, in service or not. So a neighbour confirmed that it had closed its link, and went on sending. It did take nothing in from that link.

Commits then went on without the isolated switch, whose newest row served the packets of every later version with its old rules.

Leases came with level 10, so 0.7.0 has the bug too, for the links to a switch that is distrusted or was evicted while in the way. Isolation made it common.

## The fix

Only a link that is in service has the entry that leads to its lease. It goes in the same bundle as the plain entry. The lease itself is still renewed, so a link that opens again needs no new echo.
This holds at level 10 too. An agent of 0.7.0 that takes over sees a link that needs no lease yet, which is a state that it knows.

`LinkLeasesTest` and `IsolationIT` each have a case that failed without the fix.

## Why nothing saw it

- The simulation's switch and the built-in one have no leases.
- `IsolationIT` probed only *from* the isolated switch, and over the underlay, whose routes to it are withdrawn anyway.
- The one earlier run of the audit on Open vSwitch with a dark switch had all other faults too, on starved cores, and found only drops.
