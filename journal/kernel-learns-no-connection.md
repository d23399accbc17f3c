# The kernel's tracker doesn't learn every connection in mid-stream (3-T80)
<!-- topic: Bugs -->

**Found by** a model testing what we assume of Open vSwitch, and shown in the guest, on Linux 6.1.

**How it shows.** An allowed DATA chunk of an SCTP association that the tracker didn't know arrived, and its acknowledgement was dropped. After a heartbeat, both passed. With `nf_conntrack_tcp_loose=0`, a TCP client's segment likewise got no reply, and did once the default was back.

**The cause.** Linux makes no entry for such a packet. That matters after a move, or when tracking begins.

**It is open.** No setting covers SCTP, and no action can turn a packet into a heartbeat, which a client sends by itself once the association is idle. The agent could set the one for TCP, but would so loosen a firewall that the operator has tightened.

**The test.** `python3 -m audit.kernel --tracking` says whether it showed for TCP.
