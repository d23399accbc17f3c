# The agent's copy of a delivered packet entered the fabric again (3-R4)

**Found by** a model testing rollouts.

**How it showed.** When a commit gave a router's attachment a `mac` in place of `learnMac`, packets of the old version came out twice, the second time with the router's rights.

**The cause.** The delivery entry belongs to the packet's version, and sent its copy through table 1, which belongs to the stamped one. That no longer caught the copy, and admitted it.

**The fix.** From level 7 the copy goes to table 7. It has entries for a place while any live version learns there, and a fixture that ends all other copies. The agent also keeps what it has learnt for as long as any live version learns.

**What we didn't do.** A fixture in table 1 would not fit once tenants had filled that table to its limit.

**The test.** `EdgeAdmissionTest.theCopyOfAnOldVersionsDeliveryDoesNotEnterAgain` and `LearnedMacsTest`.

**The cost.** Two entries of table 7 for each attachment that learns.
