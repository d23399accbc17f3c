# An upgrade of Open vSwitch cut a bond with LACP for 30 s (3-T18)
<!-- topic: Bugs -->

**Found by** a model testing the kernel datapath, at `9af0c8e3`.

**How it showed.** `hitless-restart-ovs` exited with 0, and a flow to a port that was such a bond lost 1,348 of 2,699 datagrams.

**The cause.** The next daemon has lost LACP's state, and disables each member until its partner's next frame, which at the slow rate takes up to 30 s.

**The fix** is only a refusal. The command looks for ports with LACP before it stops anything, and goes on only with `--interrupt-lacp`.

**What we didn't do.** To lose nothing, the daemon would have to be given its partner's last frame before it sends its own first, and something would have to speak LACP
in between. That was not tried.

**The test.** `RestartScriptTest.aSwitchWithLacpIsRefusedBeforeAnythingIsStopped`.

**The cost.** Such a switch still can't be upgraded under traffic.
