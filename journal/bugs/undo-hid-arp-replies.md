# After `adopt complete --undo`, no host without a `mac` was found (3-T45)

**Found by** a model testing the operator's tools, at `6a131e5b`.

**How it showed.** A new host of an endpoint that has a prefix and no `mac` got UDP, but no TCP connection opened in 20 s.

**The cause.** The agent asks for such a host by ARP. A finished tenant's ARP replies all stayed with the old flows, even those for the address of hitless.

**The fix.** [Every frame for that address](back-cut-ipv6.md) is steered.

**The test.** `AdoptionIT.ipv6AndLearningOutlastTheUndoOfACompletion`.

**The cost.** None of its own.
