# An agent that connected again during a large commit took the tenant's rows out

**Found by** a tester, in [the second fix of S3](large-bundles.md#whole-slices-and-attachments), which had brought it in.

**How it showed.** While a commit replaced 20,000 rules on Open vSwitch, `ovs-appctl bridge/reconnect` or a change of the bridge's `protocols` ended the agent's connection.
That tenant then lost 695 to 856 packets at 200 a second, three times of three.

**The cause.** The agent remembers the finished write, and finds the half-staged one, which forwards rightly. It took that for a stranger's damage, and mended it `BehindRows`.

**The fix.** What an agent puts back from memory on a new connection, to a bridge that forwards, never goes `BehindRows`, as was so before that fix. The same script then lost none.

**The test.** `OrdersTest.aLargeWriteThatALostConnectionBrokeOff...`, which failed without it.

**The cost.** That mend was one bundle again, of 52,000 changes here, and so it stalled the user-space datapath, until it [was staged too](large-bundles.md#the-rarer-writes). The script's dummy ports hide such a stall, since packets wait in their sockets.
