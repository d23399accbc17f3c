# A large write stopped Open vSwitch's forwarding (S3)

**Found by** the review of `9aeba45`, and measured while [large dumps](large-dumps.md) were mended.

**How it showed.** One tenant's Linux hosts sent 5,000 packets a second through the user-space datapath, while another tenant committed 80,000 rules at a time.
One run of each build, on three cores of a busy machine:

| the commit | lost, on `9aeba45` | lost now | its time then | its time now |
|---|---|---|---|---|
| fills the slice | 1,298 | 0 | 5.4 s | 4.1 s |
| replaces all its rules | 13,588 | 0 | 6.7 s | 8.5 s |
| does so again | 16,500 | 0 | 5.4 s | 10.5 s |
| removes all but one | 8,062 | 0 | 2.7 s | 7.7 s |

**Cause.** A write was one bundle, which Open vSwitch commits on the thread that forwards.

**Fix.** Only the rows need to change at once. On Open vSwitch, a write of 2,000 changes or more goes in bundles of 1,000, with pauses (`Staging`). The first make the rule table serve the old rows and the
new ones, one changes the rows and everything else, and the last remove what only the old rows saw. So packets see all of the write or none. A large slice doesn't give a
departing generation's bit to a new one, since a bit that changes its meaning can't be served both ways.

It is still one request of the core, so no epoch changes meanwhile, and the switch checks the master's role for each bundle. A successor that finds a write half done takes the slice for damaged, as the release
before does too: it forwards as before or as after, and the controllers send it whole. After a refusal the agent reads the slice again and undoes the rest, before it answers.

**Tests.** `StagingTest` checks the tables after every bundle of random writes, half of which may be broken off. `OpenVswitchTest.aLargeSliceIsWrittenInSmallBundles` and the two after it use the real switch.

**Cost.** A large write holds up that switch's other commits two or three times as long, so give it a longer `timeoutMs`. One that is broken off is logged as a repair.
A restore that comes before that repair can keep none of the slice's old rows.

**What failed.** The agent was then killed a quarter into such commits. Its successor knew tenants only by their rows, so it read 22,000 rules without one by cookie masks, which took 10 s and lost 16 packets. It now looks
for such tenants on one page. And its repair gave the generations other bits, which took one large bundle and lost 7,430. A large slice now keeps the bits of its rows. After both, all three commits ended with the right
number of rules. The filling lost nothing, but the two replacements lost 948 and 1,777 packets, in stalls of up to 136 ms.

**Those stalls were the script's own.** To aim its kill, it ran `ovs-ofctl dump-aggregate` every 50 ms, which walks the whole rule table on the thread that forwards. With the bundles logged, none had over 1,200 changes,
the successor's included. Packets were late before the kill, while the script counted, and a higher priority for the switch didn't help. When it counted with `dump-tables` instead, a filling and a replacement with
the agent killed in each lost none, and the longest delay was 49 ms, in one run.

**Rules that somebody else has deleted or altered** were at first put back in one bundle, since rows name them and packets see every step. They now come back from the highest priority down, and wrong ones then go from the lowest up
(`ByPriority`). So no allow comes back before its deny, and each packet meets what it did before until it meets its right rule. Such a mend has pauses too, so a stranger's rule stays that much longer.
`ByPriorityTest` checks every packet after each bundle, and `OpenVswitchTest.rulesThatAStrangerDeletedArePutBackInSmallBundles` fails without it.

**A large write behind a small one of the same tenant** shared its bundle, and was not split. A tester read that, and `OrdersTest.aLargeWriteIsStagedThough...` showed it. A tenant's second write now waits for the next bundle.

**A second reader** replaced 3,000 to 4,500 rules at a time on two bridges under traffic, while agents were killed, paused and replaced, and controllers and switches killed, also with nearly full tables and with agents of `9aeba45` in between.
No packet met a mix or passed a deny, none was lost but while its switch restarted, and the tables came right each time. But [a write that frees an overfull table](overfull-table.md) no longer got through, which is mended.

**A second reader** of `ByPriority` deleted 3,000 rules under other tenants' packets and commits. They were back within a second, and no packet was lost. The order of the steps, and a tenant's second write, were only read.

## Whole slices, and attachments

Two more kinds of write were one bundle. The same hosts sent meanwhile, on four cores at a load average of about 80:

| | lost before | lost now | its time before | its time now |
|---|---|---|---|---|
| 80,000 rules that a stranger deleted with their row are put back, twice | 1,304 and 797 | 0 and 0 | 0.7 to 1.2 s | 2.4 s |
| 16,000 attachments are added; removed | 164; 1,361 | 0; 0 | 0.9; 2.4 s | 2.6; 5.7 s |
| 48,000 | 1,624; 7,023 | 0; 0 | 2.4; 5.4 s | 6.3; 12.3 s |

**A mend that changes more than rules**, or follows an entry that the agent can't read, could let a packet meet the right rules under a wrong row. So it first takes the damaged slices' rows out, and puts the right ones
in last (`BehindRows`). Those tenants' packets are dropped meanwhile, also any that the damage had spared, and stay so if the switch refuses the mend. Strays without a tenant go `ByPriority` in any table.

**Attachments.** Delivery entries name generations, so they are staged like rules. Ingress entries name none, and a flip changes which of them admit. Changing them a thousand at a time was not built, since one edge would
go back and forth between versions. Instead they all admit for the moment, and mark the packet as joining or leaving. One entry above the stamp drops one mark, and the flip's bundle swaps it (`IngressMark`).
The flow cache is purged straight after that bundle. It begins with format level 5, since the release before would delete marked entries as strays.

**Tests.** `BehindRowsTest`; `AttachmentStagingTest`, which sends packets after every bundle of writes that may be broken off; and in `OpenVswitchTest`, `rulesThatAStrangerDeletedWithTheirRows...` and the four after it.

## The rarer writes

The same hosts sent meanwhile, on three cores at a load average of 80 to 140:

| | lost before | lost now | its time before | its time now |
|---|---|---|---|---|
| 60,000 rules are put back into flushed tables. The packets are another bridge's | 532, 901 and 363 | 0, 0 and 0 | 1.0 to 1.6 s | 0.8 to 1.0 s |
| The connection breaks while 60,000 rules are replaced | 3,388 and 3,495 | 0 and 0 | 17 s | 23 s |
| The agent is killed in a flip of 16,000 attachments | 167 to 2,941, in four tries | 0 and 0 | 15 to 38 s | 13 to 14 s |

**A refill** was one bundle for each part, for fear of the pauses. It needs none: the switch forwards while it takes in the next bundle. So it goes `BehindRows` without them.

**The mend after a lost connection**, and the undoing of a refused write, go tenant by tenant (`PuttingBack`). Small slices share bundles, and a large one is staged from whatever is there to what the agent remembers.

**A dead agent's flip.** Its successor first takes the marks off, in steps that no packet notices (`Unmarking`), and then stages the write as any other. That alone still lost 212 and 617 packets,
since the successor also [read all attachments in one dump](large-dumps.md#attachments).

**A write with little room** was one bundle if a single entry didn't fit. Now only the additions that don't fit go with the rows, and as many removals (`Plan`).
And a slice spares a departing generation's bit from 1,000 entries on, since replacing one of that size is already a large write.

**Second tries.** The steps after the rows now remove before they add, so the write that [frees an overfull table](overfull-table.md) gets through in stages. A write that only adds rules has no second try, since one bundle needs as much room.

**Tests.** `PuttingBackTest` breaks writes off after each bundle, and sends packets after each bundle of the mend. `StagingTest.soTheyDoInATableWithLittleRoom`, `AttachmentStagingTest.aFlipThatIsBrokenOffAnywhere...`, and the bundles' sizes in `OpenVswitchTest`.

## What is left

These still take a large bundle. Each has a test that is expected to fail, in `StagingTest`, `OpenVswitchTest` or `PuttingBackTest`.

- A write whose old and new entries exceed the table by a thousand or more. No fix is possible: all old entries are there before the bundle that changes the rows, and all new ones after it. So that bundle adds
  as many as didn't fit, and removes as many. It now holds no more than that.
- The second try of a write or a mend that the switch has refused in stages for want of room, as under a limit that was lowered behind the agent's back. That is the same case, but the agent doesn't know how much room there is.
- A mend on a new connection, of a bridge that forwards, in which more is wrong than the agent's own write: a stranger's entries, or saved flows at format level 4. Steps would show packets rules under a wrong row, and taking the rows out would drop
  [packets that were right](mend-after-a-reconnection.md).
- Attachments with addresses, of which only the delivery entries are staged. Adding 1,000 to one switch took a bundle of 7,004 entries (`AttachmentStagingTest`). The tracker's entries would take an `IngressMark` for a generation.
- Attachments in a commit, at format level 4. The release before would delete marked entries.

**A second reader** of the fixes for whole slices and attachments swapped 5,700 attachments on each of two bridges eleven times, on dummy ports, while agents were upgraded, or killed with marks in the tables.
No packet was lost or met a mix, and no mark was left. But [a connection that broke during a large commit](mend-after-a-reconnection.md) dropped that tenant's packets for seconds, which is mended.

**A second reader** of the rarer writes aimed some 80 faults at chosen bundles: agents killed, paused and replaced, also by `9aeba45` at format level 4, connections cut, limits lowered, and Open vSwitch paused and restarted, also with flows saved in mid-write.
No packet met a mix or reached another tenant, and none was lost but while a switch was down, dark or paused. Five packets met an older version just after a flip, [as some do on `9aeba45`](../decisions/flow-cache-lag.md#a-flip-reaches-flows-a-moment-apart).

## The kernel datapath has no such stall

There the main thread commits bundles, the kernel forwards, and handler threads look up what isn't cached. In an emulated guest with Linux 6.1 and Open vSwitch 3.1.0, one bundle added 60,000 rules to the table that a host's packets
crossed, and another deleted them. The host sent pairs of packets, one of a cached flow and one of a new flow. It was one run, on a very busy machine:

| | the main thread's longest silence | cached: lost, longest delay | new flows: lost, longest delay |
|---|---|---|---|
| no bundle | 0.05 s | 0 of 632, 31 ms | 0 of 632, 40 ms |
| the adding | 5.4 s | 0 of 1,430, 91 ms | 0 of 1,430, 127 ms |
| the deleting | 1.5 s | 0 of 159, 274 ms | 0 of 159, 287 ms |

So S3 belongs to the user-space datapath alone. Writes are still split on both, since a silent main thread answers no agent of any bridge.
