# The checker ignored an attachment's sources (G5)

**Found by** a run of `groups` in which two leaves were off for 24 s. The checker said that `leaf-30 port 18 vlan 28 from [10.0.0.61/32]` was removed, although versions 6 and 7 both had it.

**The cause** was in the checker. The history shows that version 7 dropped that source and kept the attachment, and that the flow went 47 ms after version 7 was submitted.
An attachment has a flow for each source, but `CommittedRulesStay` asked only whether a version had the attachment.

The same mistake hid itself on a switch that had not rebooted. Every source counted as loaded once, so one that a commit added had two copies, and its removal was never judged.

**The fix.** `Policy.needsFlow` compares the source. The check now also catches the removal of a source that a commit added. `SwitchesTest` has both cases.
