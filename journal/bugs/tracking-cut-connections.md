# Tracking that began cut the connections of open rules (4-T1)

**Found by** a model that upgraded a lab from 0.6.0 under traffic.

**How it showed.** `recompile --outdated` after the raise lost all 642 later replies of connections whose TCP rule names no port.

**The cause.** From level 10 an edge [makes no guesses](connection-outlived-its-rule.md#no-more-guesses), and no edge saw these connections open.

## The options

| option | outcome |
|---|---|
| A rule that allows both directions keeps the connection | It changes nothing. Where rules allow both directions, the segments pass as requests already |
| An open rule always vouches for a segment from a client's port | It revives a connection to a server on such a port, once its rule has gone and its edges have forgotten it |
| The agent guesses for a while after it has made a zone | It needs a clock that outlasts the agent, misses idle clients, and can't see which way the rules allow |
| **The compiler lets open rules vouch while the rules are as they were without tracking** | Chosen |

## The fix

From level 11, `EarlierConnections` compares a file with its tenant's last one. Open rules vouch if that one was not tracked, or vouched in this way itself, and if both say the same about TCP to ports from 32,768 on. They vouch only for a segment from such a port, and not if a rule allows connections to that port from the segment's destination. So whatever an edge learns was passing in both directions before, and no rule of the file allows it the other way round.

It costs such a tenant one entry on each switch with an open rule's clients, and one for each rule that allows high ports there. Other tenants get none. If the file's parts don't share their groups, or the rule towards the sender is not tracked, the exception can't name its sides, and covers the whole switch.

**The tests** are `anOpenRulesConnectionGoesOnWhenTrackingBegins` and `trackingThatBeginsLetsNoConnectionOutliveItsRule` in `GuessedConnectionsTest`.

## What is left

A server's segment that comes before its client's next one is dropped, as under a rule that names the port. TCP repeats it.

A rollback to a version that vouches brought the vouching back, which [was mended later](rollback-undid-what-it-must-keep.md).

**No switch can mend the rest.** Take a rule that lets A reach B on any port, and edges that have forgotten their connections. In one history A opened a connection from port p to port q. In the other B opened it from q to p, under a rule that has since been removed. The rules, the switches' state and the segments that follow are the same in both, and B's must pass in the first and not in the second. Only a record that outlasts both edges tells them apart: either of each connection, or of every rule that the tenant has ever had. This fix uses the second kind where it is one file long. To use it always, the ledger would have to keep which directions were ever allowed, and a rollback would have to compile its file again. That is not built.
