# A rolling reboot of spines closed links that routes still used (AB8)

**Found by** a tester of 0.9.0, who rebooted two spines in turn. From the fourth turn on, most isolations lost a few packets.

**The cause.** The underlay went around a leaving switch by counting its links as flapping. After two failures in five minutes the other spine's links flapped too, so routes used both.

**The fix.** A way through a leaving switch has a grade of its own, which is worse than any other.

**The test** is `LastWayTest.theRoutesLeaveASwitchThoughTheOtherWayIsHeldBackForFlapping`, which failed first.
