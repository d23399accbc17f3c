# A tenant's first file could put a blocked address on another switch (3-T89)

**Found by** a model reading the compiler, and shown in a test.

**How it showed.** A tenant had only a block of one address, on leaf-0. Its first file put that address on leaf-9, and was accepted.

**The cause.** The check of [3-T47](blocked-machine-returned-elsewhere.md) was left out if there was no earlier file.

**The fix.** It is always made, as the manual says.

**The test.** `FileCommitTest.aFirstFileDoesNotPutABlockedAddressElsewhere`.
