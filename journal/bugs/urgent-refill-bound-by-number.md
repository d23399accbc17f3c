# A refill bound ports by number after the database was lost (3-E5)

**Found by** a model testing the fence, at `9af0c8e3`.

**How it showed.** A host came back with a new database while its tenant's last commit awaited confirmation. A stranger with the port's number got 10 of 10 packets.

**The cause.** The agent took `Write.background` to mean a refill. It only means that nothing waits for the write.

**The fix.** A port is new only if no committed row of the write has it, and [the ledger knows no other attachment there](binding-outlived-its-tenant.md) (`PortUse`). Nor is one new
that a restore brings, that the agent remembers, or that the fixtures show to have moved.

**The test.** `BoundPortsTest.anUrgentRefillBindsNoPortByItsNumber` and `norDoesAnotherTenantsCommitThatComesBeforeTheRefill`.

**The cost.** None but that those ports wait for an `ofport_request`, as the manual says.
