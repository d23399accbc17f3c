# An endpoint without a `mac` gets half of its answers to ARP (3-T105)
<!-- topic: Bugs -->

**Found by** a model testing the hosts' services, at `1099fa37`.

**How it showed.** A host that asked 80 times a second got a third of its answers, once its burst was spent. At 40 a second it got all. The manual promises 100.

**The cause.** Each request passes the attachment's meter twice: first its copy for the agent, which learns from it, and then its answer.

**It is open, and no fix was built.** The copy needs a meter of its own, as [those of openings](openings-starved-arp.md) have. That changes a tenant's entries, so it takes a new `EntryForm`, which an agent must read back from the tables beside the four that there are.
To double the rate would not do: a faster host's copies would still take every token first.

**The test.** `EdgeAdmissionTest.norDoTheAgentsCopiesOfItsRequests` is expected to fail.
