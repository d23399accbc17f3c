# An upgrade of Open vSwitch cut a bond with LACP for 30 s (3-T18)

**Found by** a model testing the kernel datapath, at `9af0c8e3`.

**How it showed.** `hitless-restart-ovs` exited with 0, and a flow to a port that was such a bond lost 1,348 of 2,699 datagrams.

**The cause.** The next daemon has lost LACP's state, and disables each member until its partner's next frame, which at the slow rate takes up to 30 s.

**The fix** was at first only a refusal. Now `hitless-keep-lacp` reads both sides' state from the old daemon, and sends that daemon's frames once a second until the command ends.
The next daemon starts with its ports passive, so it says nothing that would make a partner drop them. Just before the cached flows go, it is given each partner's frame by `ofproto/trace`, and the ports are made active again.
The key is pinned, since a daemon takes it from whichever member it meets first.

**What we didn't do.** Listening for the partner's real frames meanwhile. A partner that changes in those seconds is learnt from its next frame.

**The test.** `RestartScriptTest.aBondWithLacpIsReadyAtTheEndAndItsPartnerHearsOfNoNewcomer`, on dummy ports. It doesn't cover the frames that the helper sends.

**The cost.** A key in the database for each member. The next daemon's first frame says that it is passive. By the standard, a partner that is passive too may pause until the second, some milliseconds later. Only Open vSwitch was tried as the partner.
