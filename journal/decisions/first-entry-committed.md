# A follower committed a deposed leader's first entry
<!-- topic: The ledger -->

While the installation guide was being tried on a busy machine, one of three new controllers stopped within
seconds: "this controller holds commits that the cluster has lost: its entry 0 is of term 1, the leader's of
term 2". No commit had been sent yet.

A follower may commit only as far as the leader's request vouches for its log: the previous entry, plus those
that the request carries. When there is no previous entry, Ratis 3.3.0 counts from 0 instead of from -1. So
if the first leader of a new cluster is deposed before its first entry spreads, the next leader's heartbeat
commits that entry on the old one. The check for diverged logs was right to stop it.

`Doorkeeper` now lowers the leader's commit index in such a request to what it does vouch for.
`DoorkeeperTest` sends the two requests by hand, and fails without that. Excusing entry 0 from the check
would have hidden the symptom, and left the wrong entry committed.
