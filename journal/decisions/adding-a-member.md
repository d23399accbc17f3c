# Checking a newcomer's addresses, and letting a name move
<!-- topic: For operators -->

## The problem

`cluster add` called only the ledger address. A peer address with two dots in a row went into the Raft configuration, gRPC threw when
it was dialled, and all three controllers stopped, again at each start. A well-formed but wrong port was accepted too, and the review
saw 64 of 160 commits stall. And a removed name could not return elsewhere, because the `--member` flags always won.

## Checking before adding

A controller opens its peer and agent ports only once it has caught up, which it can't do before it is added. These options were
reasoned about, and only the last was built.

| option | why not |
|---|---|
| Add it as a listener, check, and remove it again | The bad address is in the log meanwhile, and stays if the asker dies |
| Serve the two ports from the start | Every restart would take streams from agents and peers while it can't answer them |
| Check only the certificate at each address | It passes swapped ports, and a second process with the same name |
| **The asker has the newcomer open the ports for the check** | |

The newcomer names a random token over the ledger's port, and each other port must answer with that token and with its purpose.
A member that is asked for again isn't checked, and the leader refuses other addresses for it. Before, that request
changed where the asker dialled the member, and answered that all was well.

The check is made from one controller. It can't show that the others, or the agents, reach the same addresses.

The check must also dial exactly as the members do. At first it didn't, and passed a peer address of IPv6 that they couldn't dial,
because gRPC wants its brackets escaped. All three now get their target from `HostAndPort`.

## Whose address wins

Each member carries the index of the log at which it was added, and the highest for a name wins. Flags count as 0 and win a tie, so
founders can still be reached through relays. Flags that are out of date then do no harm, also after a restart. The price is that
`--member` no longer overrides an added member, so `--moved` was added for a cluster that is renumbered. Dialling both addresses in
turn was rejected: it would lead around the lab's relays, and so around its faults.

## What we had missed

We paused a controller, removed it, added a new one under its name, and woke the old one. Its records were fenced, but its heartbeats
counted as the new one's, which lost all 20 of its shards for as long as we watched. Messages between controllers now carry the sender's
index, and an older one's are ignored. In the same experiment the new controller then kept its shards.
