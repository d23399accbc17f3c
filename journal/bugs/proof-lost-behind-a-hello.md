# A rebooted switch waited for ever for a proof that it had given

**Found by** seed 2819 of the simulation, at `6786bb1c`. It came with [the proof of links](proving-links.md).

**How it showed.** After a reboot, one controller took no confirmation from that switch. Its tenants' commits timed out, or never came into force.

**The cause.** The agent's hello said that no link had answered yet, and waited for the ledger. The reports that followed it were dropped meanwhile, and an agent tells only what changes.

**The fix.** A hello that waits is brought up to date with each such report.

**The test.** `WrongLinkTest.whatARebootedSwitchSaysOfItsLinksWhileItsHelloWaitsIsNotLost` fails without it. **The cost.** None.

**A second reader** read the change, and found no other report whose loss lasts: a survey follows every hello. In 16 reboots under load, every switch was refilled.
