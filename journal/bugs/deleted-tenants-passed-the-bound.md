# Deleted tenants that came back passed a token's bound (3-A10)

**Found by** a model testing the clients.

**How it showed.** A token with 99 of its 100 tenants applied a folder of 60 deleted ones, and ended with 127 to 152.

**The cause.** The bound is judged when a wave begins, but a deleted tenant counted again only when it committed. An automatic rollback of a deletion was never judged.

**The fix.** From level 7 a deleted tenant counts while its wave or its rollback may bring it back. Those are unfinished, and so in memory: no stored sum changes, and the raise needs no recount.

**The tests.** `TokenUseTest.norDoWavesThatBringDeletedTenantsBack` and `aDeletedTenantCountsUntilItsDeletionIsConfirmed`, which failed without the fix.

**The cost.** At the bound, a new tenant is refused until a deletion with a window has been confirmed.
