# Stale slices waited for each other's room for ever (K25)

**Found by** the review of `9aeba45`.

**How it showed.** It had only been reasoned about. A switch goes back to saved flows in which one tenant fills the table of rules and another that of attachments. By now they have changed places.
Each repair is declined as `FULL`, and the switch keeps the old policies for good.

**Cause.** A repair replaces a slice in one bundle, and only a contested attachment made the controller remove the slice first.

**Fix.** `Target` does the same after half a second of `FULL`, but only if the switch has said that it doesn't hold the ledger's slice. A slice that is right is never removed.

**Tests.** `StaleRoomTest` fails without the fix. `RepairTest.aSliceThatIsRightIsNotRemovedWhenItsSwitchSaysThatItIsFull` guards its limit. Both use the core's
stand-in for an agent.

**Cost.** The tenant has no rules on that switch until the room is free. If the switch's tables are really too small, its packets there are dropped, where they used to meet a stale policy.

**A second reader** tried it on Open vSwitch at `659d77ce`, where both slices were right after about 2 s, and also got there through a stall of the ledger and beside short commits.
But while each tenant had a commit with a long `timeoutMs` open on that switch, neither slice was removed, in two runs of two. A `COLLECTED` deny stayed open until those commits were refused as `TABLE_FULL`, after 45 and 60 s.

**A hole, found by a tester.** A slice was removed only while its tenant had no wave open. With a commit of each under way, a deny that was `COLLECTED` stayed open until their
deadlines, and both were then refused. Now a wave makes way for a switch that declines it and is known to lack the committed slice. `theirRepairDoesNotWaitForCommitsThatAreUnderWay`
fails without that. On Open vSwitch the tester's script saw the repair after 2.4 s, and every commit went through. Such a commit is begun twice.

**A third reader** found that an automatic rollback makes way too, and [was then given up](declined-rollback-given-up.md) if the switch stayed full for 10 s. That is mended.
