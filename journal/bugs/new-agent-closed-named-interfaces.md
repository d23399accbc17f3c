# A new agent closed the named interfaces of a half-written slice (PK2)

**Found by** a tester, with real packets on Open vSwitch, at `9596a51bd`.

**How it showed.** An agent was killed during a write of over 2,000 changes. Its successor dropped all packets of that tenant's named interfaces and peerings until a controller had sent the slice again:
for 0.7 s, or for as long as the controller was paused. Numbered ports lost nothing.

**The cause.** A half-written slice is read as `InstalledSlice.Damaged`, which showed only the places of table 1. The ids are in the notes of table 6. So the agent took those ports for numbered ones
without an interface, closed them, and removed the entries that join peerings. A foreign write while no agent ran, and a kill during a large collection or refill, leave the same state.

The same blindness had three more effects. The agent answered no DHCP and no router solicitation for such a slice, forgot the Ethernet addresses that it had learned for it, and no longer shared an interface between the two ports of a machine that was changing from `port` to `interface`.

**The fix.** A damaged slice now has the attachments that its rows show to packets, and its stamp (`SliceReader.attachmentsAmong`). Everything that serves hosts asks for those (`InstalledSlice.serving`).
A write still builds on nothing of it.

Keeping the port entries as they were found would have been shorter. But then a stranger that takes the number of such an interface would be served until the slice is mended.

**The tests.** `BoundPortsTest.aNewAgentKeepsServingANamedInterfaceOfASliceThatIsHalfWritten` and `PeeringTest.aSuccessorKeepsThePeeringOfASliceThatItFindsHalfWritten`.

**The cost.** One more pass over a damaged slice's entries outside table 5.
