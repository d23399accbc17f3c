# Links report their carrier and BFD state on the message that they already have
<!-- topic: Agents and switches -->

## The problem

A link that lost its carrier showed in `status` after 12 s, once both ends had called it silent. No log line, metric or alert told of it, and agents had no metrics.

## The choice

The switch already tells its agent of each port's change, and Open vSwitch clears a port's `LIVE` bit when its BFD session falls. So two lists of ports were added to the `Cabling` report,
which goes to every controller whenever it changes. A fabric whose links are up sends no byte more, and nothing is polled.

| option | verdict |
|---|---|
| Read `bfd_status` from Open vSwitch's database | Another monitor for what the port's state says anyway. Not built |
| Record link state in the ledger | A flapping link would append for ever, and the state would be stale without a majority. Not built |
| Ask every agent when an operator asks, as `switch list` does | No metric or alarm can come from it. Not built |
| **Each controller keeps the faults that it hears** | Chosen. A list of faults costs as much as there are faults |

An agent's word is forgotten with its stream. Otherwise a dead agent would keep a mended link down.

## Drops by cause

The agent reads the tables' misses and the counters of its own dropping entries at each scrape. Packets that a tenant's rule drops are left out: their counters are in the rule table,
and dumping that stops Open vSwitch's user-space forwarding for 20 ms. `--metrics` is off by default, since it opens a port with no token. A new agent starts beside the old one, so it tries the port until it is free.

The first run of the test waited for ever for one drop of the cause `not_admitted`, and there were 14. With BFD on at one end only, the other end's tables get its packets, and drop them.

## Seed 603

It reported a link as opened before it had answered, and the check was wrong. The link was opened at level 5, and such links stay open at the raise. The agent took the raise, the switch rebooted, and only then did the
agent's answer leave. So `ProofWatch` counted the open links while the tables were blank, and objected when the agent put back what it remembered. With the answer a millisecond earlier it allowed the same.
It now also counts the links that were open at a reboot which the agent outlived.
