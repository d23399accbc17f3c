# A restore reopened a link that was gone

**Found by** a tester.

**How it showed.** After a backup a link was drained and removed, and its port went to another tenant's host. The runbook says to remove such a link before confirming a restore.
That was refused, since the backup's tenant used it, and no tenant can be moved during the hold. After the restore its packets came out at that host.

**The cause.** An edit of the fabric was judged in the same way during the hold as at any other time.

**The fix.** While the ledger is held because it may have lost records, a link may be removed whoever uses it. A rule that sends to a port with no link drops its packets.

**The test.** `RestoredLinksTest.aLinkThatIsGoneCanBeRemovedThoughTheRestoredTenantsUseIt` fails without it.

**The cost.** It needs format level 5. A link that is removed by mistake can be entered again only once no rule sends to its ports. An automatic rollback that needs that link is given up, with its alarm.

**A second reader** removed such a link, confirmed, gave the port to another tenant again, and restarted the controllers and that switch's agent. No probe came out there, and each tenant could be changed, moved or emptied.
Two rollbacks to that link were given up with an alarm, one of them of a commit made after the restore. By reading, no edit during such a hold is refused for a rollback's sake, be it of a link or of a switch.
