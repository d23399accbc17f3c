# New calls wait apart from the work under way
<!-- topic: Speed -->

The question for a machine of 32 cores: with these changes, does full-size `cloud` work off its backlog, and does what gets done stay level far past the capacity?
Five crowded cores load 90 tenants a second, and can't say.
