# An outdated copy was accepted after a deletion (3-T4)

**Found by** a model testing the operator's tools.

**How it showed.** A deny was applied, and the tenant was deleted with a confirm window. A copy from before the deny brought it back, and ended the window.

**The cause.** A deleted tenant has no file, so the copy was compared with nothing.

**The fix.** `StoredFile` also finds the file before a deletion, and copies are compared with that.

**The test.** `ManyTenantsIT.onlyACurrentCopyBringsADeletedTenantBack`.

**The cost.** None.
