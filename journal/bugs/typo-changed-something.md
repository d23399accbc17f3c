# A mistyped name was refused only after the command had changed something

**Found by** a tester of the operator's tools.

**How it showed.** `restore --confirm --without s22` was refused, since there is no such switch, and every token was gone. `certs --controller c1 --agent Leaf_2` failed, had overwritten c1's key, and never printed the former serial number.

**Cause.** Each name was checked only when its turn came.

**Fix.** Both commands check all names first.

**Tests.** `LostRevocationTest.afterARestoreOnlyTheTokensThatAreKeptEverWork` and `CertsCommandTest.aWrongNameOverwritesNoOthersCertificate` fail without it. **Cost.** None.

**A second reader** tried six wrong lists of switches, and four wrong names for certificates. None changed a token or a key. But `certs --days 9999999` overwrites the key, writes a certificate that nothing can read,
and fails with no former serial number. So does the next `certs` for that name. `9aeba45` wrote such a certificate too, and reported success.

More than 36,500 days are now refused, and the same test fails without that.
