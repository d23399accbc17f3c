# The kernel's tracker doesn't learn every connection in mid-stream (3-T80)

**Found by** a model testing what we assume of Open vSwitch, and shown in the guest, on Linux 6.1.

**How it shows.** An allowed DATA chunk of an SCTP association that the tracker didn't know arrived, and its acknowledgement was dropped. After a heartbeat, both passed. With `nf_conntrack_tcp_loose=0`, a TCP client's segment likewise got no reply, and did once the default was back.

**The cause.** Linux makes no entry for such a packet. That matters after a move, or when tracking begins.

**It is open.** We tried these in the guest, with real agents:

| attempt | outcome |
|---|---|
| `nf_conntrack_tcp_be_liberal=1` beside `tcp_loose=0` | The reply was still dropped |
| `tcp_loose=1` | It passed. But that setting is the whole machine's, so an agent that set it would loosen a firewall that the operator has tightened |
| A heartbeat that is made up from the client's packet, as an agent could send one. The client's host stood in for it | The acknowledgement was still dropped, since Linux also wants the server's verification tag, which no packet of the client has |
| The same, and a made-up answer with the server's tag | It passed. An agent could learn that tag only from a reply that the rules have dropped. No action writes a chunk, so such packets would have to go to the agent. That was not built |

**The test.** `python3 -m audit.kernel` says whether it showed for SCTP, and with `--tracking` for TCP.
