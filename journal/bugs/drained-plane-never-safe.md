# A drained plane of three tiers was never safe to unplug (3-T82)

**Found by** a model testing the fabric at `a963ec6e`.

**How it showed.** `fabric drain --wait` of a core with its aggregation switches ran out of time, and said that a leaf still routed over them. The other plane was whole.

**The cause.** The leaves' only routes to the drained core lead over those switches, and counted as use. So did the drained switches' routes over each other.

**The fix.** Routes to a switch on which no tenant has anything don't count, since it drops whatever is sent there. A sender's last path still does. With only that, the script still failed.
So if such a switch drains, its own routes count only while some other switch routes over it.

**A second model broke that.** A leaf that only a pending rollback needed counted as unused, so all its ways together were called safe, and the rollback lost every packet. What is kept for a rollback now counts as use
(`DrainViewTest.soDoThoseToOneThatOnlyARollbackNeeds`).

**The tests.** `DrainViewTest.routesToASwitchCountOnlyWhileATenantHasSomethingThere`, and the one after it. Both were seen to fail without the fix.
