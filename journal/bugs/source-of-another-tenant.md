# A tenant wrote another's policy through the administrator's hands

**Found by** a tester of the clients.

**How it showed.** A tenant's token committed, as its own `source`, a network file or a change in JSON that named another tenant. An administrator then drained a spine as the documents say,
with `hitless get shop --source | hitless apply -f -`. That rewrote the other tenant, whose packets came out at the attacker's port.

**Cause.** A source is any text, and `apply` takes the tenant from the text.

**Fix.** `get --source` reads what it is about to print as `apply` would, and refuses a change or another tenant's network. That covers the sources that are stored already, which a check at the commit would not.

**Test.** `TrueExitCodesTest.aSourceThatWouldChangeAnotherTenantIsNotPrinted` fails without it.

**Cost.** Such a source is shown only with `-o json`. The command line of the release before still prints it, and so does the API, whose `source` remains whatever was sent.

**A second reader** couldn't break it. The first script passes. Thirteen more forged sources (byte order marks, odd line breaks, a repeated or merged key, two documents, escapes) were refused by `get` or by `apply`, and `-o json` piped into `apply` changed no other tenant.
