# A port stayed bound after its tenant was deleted (3-E3, 3-T3)

**Found by** a model testing the fence, at `9af0c8e3`.

**How it showed.** A tenant was deleted while its host was down and evicted. The next tenant on that port lost all its packets to an unrelated interface that had been given the old name.
A model testing the clients showed the same with no eviction (3-T3): the host was shut down between the deletion's flip and its collection.

**The cause.** Only a commit's write ended a binding, and a blank or repaired switch gets none. An agent can't tell a port that is free from one that is yet to be refilled.

**The fix.** A prepare that adds an attachment lists the ports that have attachments in the ledger. The agent ends the bindings of the others, in the same bundle, if its tables
have nothing there. [The note of the last binding](rollback-bound-a-port-by-number.md) tells those from one that an operator has set in advance, which stays.

**What we didn't do.** A list in each survey would cost every takeover, and be up to a minute old when it is needed.

**The test.** `BoundPortsTest.aPortWhoseAttachmentsWentWhileTheSwitchWasOffIsFree`.

**The cost.** Such a prepare makes one pass over the switch's attachments, and is a byte or two longer for each port. Other writes are as before.

**What is left.** A binding that was stale before the upgrade has no note, and stays. So does one whose next tenant reaches an evicted switch before the old tenant's entries have been removed there.
