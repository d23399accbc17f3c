# A boot waited behind a held edit that had nothing to do with it (ED12)

**Found by** a model that tested release 0.9.0 on real processes.

**How it showed.** While a boot on a dead switch was held, a boot elsewhere took 5.1 s, against 0.2 s.

**The cause.** Two changes were taken to interfere if one names an attachment on a switch where the other has any entry, and every boot puts rules on other switches.

**The fix.** Two edits of machines interfere only if they share a name, a place, an interface or an address.

**The tests.** `EditOrderTest`.

**The cost.** None.
