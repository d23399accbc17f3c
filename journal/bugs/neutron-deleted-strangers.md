# The Neutron driver deleted tenants that were not its own (11-N5, NE8)

**Found by** a tester who read the manual (11-N5), and another with two clouds whose prefixes differed by a hyphen (NE8).

**How it showed.** A sweep deleted each tenant with its prefix whose network it didn't know. It took a second cloud, or an empty or old database.

**The cause.** That a network was missing was taken to mean that it had been deleted.

**The fix.** The transaction that deletes a network records that in a table, and only such a record lets a pass delete a tenant. [The decision](../decisions/neutron-records-and-status.md) has the other options.

**The test.** `test_a_sweep_deletes_only_the_tenants_of_networks_that_this_cloud_has_deleted`.

**The cost.** One row for each deleted network, for ever. A tenant that outlived a deletion by 0.9.0's driver is left to the operator. An old database still takes the newer ports out of the networks that it knows.
