# Neutron didn't show what was not in force (11-N8, Y17, NE6, NE7)

**Found by** testers, with a silent host, with paused controllers, and with ports that were rebound while 60 were plugged in.

| how it showed | the cause | the fix | the test |
|---|---|---|---|
| A deleted rule passed packets, and only a log said so (11-N8) | Rules have no status | The network and the group's ports are `ERROR` until a sweep finds the change in force. See [the decision](../decisions/neutron-records-and-status.md) | `test_a_rule_whose_deletion_was_not_sent…` |
| Beside a dead host a port stayed `DOWN` (Y17) | The pending switches were looked up by a request id that had expired | The driver then commits its empty edit, and looks that up. A new field in the tenant's read would not have worked with controllers of 0.9.0 | `test_the_pending_switches_are_known…` |
| A port became `ACTIVE` on a host without its interface (NE6) | Its status was set seconds after its host was read | The transaction that sets the status checks the host. Before a port goes `DOWN`, the tenant is read again | `test_a_port_that_gets_another_host…` |
| Each call waited 30 to 45 s for silent controllers (NE7) | Each request tried each controller for 5 s | During an outage a request first needs an answer to a ping within 1 s, and failed pings are not repeated at once | `test_only_the_first_request_waits…` |

**The cost.** A network with a dead host gets one empty version a day. For up to 3 s after silent controllers return, a call may leave its change to the sweep.
