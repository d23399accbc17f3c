# A new gateway could take hundreds of thousands of prefixes

**Found by** a second reader of the fix for inherited connections (Y10), before that was released.

**The cause.** A gateway takes its prefix without the machines within. Around 8,000 scattered IPv6 addresses that is an estimated 400,000 prefixes, which were stored with every record of the tenant and sent to every edge.

**The fix.** Above 65,536 prefixes a wave takes all addresses, so the edges forget all of that tenant's connections. Naming the machines as exceptions would keep them, but needs another format.

**The test** is `AddressTakingsTest.aGatewayAroundTooManyScatteredMachinesTakesEverything`, which failed first.
