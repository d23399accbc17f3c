# A meter made `ovs-ctl restart` lose other programs' flows (K35)

**How it showed.** `ovs-save` saves a bridge's flows as text, and no meters. It restores the flows in one bundle, and Open vSwitch refuses an entry whose meter doesn't exist.
So one attachment with [addresses](../decisions/arp-and-dhcp.md) made the restore of the whole bridge fail. The agent refills its own tables, and nobody refills the others.

The cure must work while no agent runs, so it must be in the saved text.

| option | verdict |
|---|---|
| The agent adds its meters when the switch comes back | It races with the restore, and a dead agent loses. Reasoned |
| Meters only while a host floods | A save during a flood still fails. Reasoned |
| The slow path's meter, which no entry names | One host would use up everybody's answers, and those of LACP and BFD. Reasoned |
| No meter on ARP | A reply is no larger than its request, but the limit is documented and tested |
| **The controller action's own meter** | Chosen for DHCP. Open vSwitch accepts it though the meter is missing |
| **A twin whose text replaces the metered entry's** | Chosen for ARP |

**The twin** has the metered entry's priority and match, and also the highest ERSPAN index, which no packet has and [the text leaves out](saved-flows.md#the-latch). It has no meter.
Of two lines with one match `ovs-ofctl` keeps the later. Open vSwitch lists entries that match the same fields together, and those sets by their highest priority, so a third entry with the metered one's fields and
a higher priority makes the twin the later line, whichever was written first.

Twins in table 1 would have doubled the entries that the ledger counts for an address. So the meter moved to table 7, which every reply passes and no capacity bounds, and takes three entries for each attachment (`ArpLimit`).
If a stranger deletes the meter, and with it the entry, ARP is now answered without a limit until the agent has mended that. Before, it was not answered at all.

**Like the latch, it rests on how Open vSwitch prints flows.** A version that printed the index would fail the two tests in `OpenVswitchTest` that run the real `ovs-save` beside an attachment with addresses.
`HostServicesTest` shows that ARP and DHCP still share one limit.

**Cost.** A new agent rewrites the answering entries of an earlier build once. They serve until then.
