# A certificate that was revoked while no agent ran never got its receipt (3-T78)

**Found by** a model testing 0.5.0, on real processes.

**How it showed.** A token and a certificate were revoked while all agents were down. The agents were then back for 35 s. After a start on old disks the token was revoked again, and the certificate was valid.

**The cause.** Only tokens had [a note that their receipt was owed](missing-receipts.md).

**The fix.** Certificates have one too, which the same loop settles. It is an ordinary setting, which earlier releases store and ignore.

**The test.** `LostRevocationTest.soDoesACertificate`.

**The cost.** Two more records for each revocation.
