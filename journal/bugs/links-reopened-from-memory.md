# A rebooted switch's links were opened with no proof (3-E1)

**Found by** a model testing the fence, at `9af0c8e3`.

**How it showed.** A switch was powered off, its uplink's port was given to a host, and it was powered on under a running agent. The host got 10 of 10 of a tenant's packets, and
could forge them. So did a host that got the link's number when a bridge was made again.

**The cause.** The agent put back the fixtures that it remembered, with their links open. A switch that is off tells of no lost carrier. Saved flows had the same gap, and so
had a broken OpenFlow connection, and a link whose port was missing when an agent started.

**The fix.** After blank tables or saved flows, every link is closed until it answers, and a blank switch is unplaced. A link whose port the bridge lacks is closed.
Where the switch has kept forwarding, as under `hitless-restart-ovs` or a broken connection, a link stays open, and closes unless it answers within 13 s.

**What we didn't do.** Closing the links in that last case too would drop packets on whole paths: during `hitless-restart-ovs` the agent hears no answer until the cache is given up.

**The test.** Five in `UnprovenLinksTest`, from `aSwitchThatRebootsUnderItsAgentIsRefilledWithItsLinkClosedUntilItAnswers` on.

**The cost.** A round trip and a write after a reboot. Commits that need a rebooted switch wait until one of its links answers, as they did with a new agent.

**What that left.** A cable that was moved to a host while the agent was cut off from its switch leaked until 13 s after the agent was back. [That is mended](cable-moved-unseen.md).
