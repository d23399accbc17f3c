# A bridge's settings are kept like its flows

**The problem (K31).** A mirror into a VLAN that was added to a serving bridge was only logged: 5 of 5 denied packets left by a stranger's port, under `IN_FORCE` and with no alarm.
After `fail_mode=standalone` the next agent exited, and left the bridge flooding.

| option | verdict |
|---|---|
| Report the flaw, and hold `IN_FORCE` back until an operator acts | The answer is true, but the leak goes on |
| Give up the connection, and repair at the next | No change to the core, but the flooding lasts 100 ms longer and all tables are read again |
| Repair at once, and treat it as drift | Chosen. The agent already undoes foreign flows and in-band control |

Setting the fail mode clears the flows a second time, and the agent refills them from memory. A leak ranks above a drop, and the change that is being undone had just cleared them too.

An agent that is pointed at the wrong bridge must not clear it. So a bridge is marked when an agent first serves it, only a marked one is repaired, and any other is refused as before.

Open vSwitch 3.1 goes on mirroring cached flows after the mirror is gone. Any write to the tables has them checked, so the agent deletes an entry that doesn't exist, and only then answers again.

The reproduction now shows no leak in any of its three cases, and two alarms.

**A stray that was put back (U11).** Until its first survey an agent took every entry of no tenant for a fixture, and restored one that an operator deleted, 3 times of 3.
Deleting unknown entries instead would damage a later release's tables after a downgrade. So they stay while they are there, and are forgotten once they are gone. It came back 0 times of 3.

**A race in its test.** `theFloodingThatAnotherFailModeBringsIsUndone` once waited in vain for a repair, on a busy machine. The agent had undone the setting before the daemon read it, so no table was cleared.
Pausing the daemon meanwhile gave the same failure. The test now repeats the change until the daemon has acted on it, and demands the right mode and flows after each.
