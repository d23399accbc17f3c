# The agent's purge could abort an Open vSwitch that also has kernel bridges (11-N22)
<!-- topic: Agents and switches -->

**Found by** a tester who read the manual, which admitted it.

**How it showed.** It was not run again. [A purge aborts the daemon](../decisions/no-purge.md) if a handler thread of the kernel's datapath is installing a flow. The agent purges for a user-space bridge before 3.1.3, and `revalidator/purge` reaches all datapaths.

**The fix.** Beside another datapath, `CacheEmptier` sends `upcall/enable-megaflows` instead. By Open vSwitch's source, the daemon then joins its handlers and revalidators, empties each cache, and starts them again. So nothing is being installed meanwhile.

**Turned down,** on paper. Refusing such a daemon would stop bridges that follow our own advice. `dpctl/del-flows` names one datapath, but its flows are not cached again until a purge. With a flow limit of 0 the revalidators delete all flows, but nothing shows that a whole pass has had that limit.

**The test.** `OpenVswitchCacheTest.besideAnotherDatapathTheCacheIsEmptiedWithoutAPurge`. Its second datapath is in user space, so the kernel's has not been tried.

**The cost.** In that set-up the daemon restarts those threads for each wait, and an operator can't keep megaflows off. Every other purge costs one more call on the control socket.
