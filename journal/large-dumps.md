# Reading a large slice stopped Open vSwitch's forwarding (S3)

**How it showed.** Beside a slice of 200,000 rules, each restart of the agent cost another tenant over 1,000 of its 5,000 packets a second,
and so did each routine re-read.

**Cause.** Open vSwitch builds a whole dump on its main thread, which in the user-space datapath also forwards. A slice was never split.

| the main thread's time, with 200,000 rules | ms |
|---|---|
| a dump of all | 190 |
| a dump of a 32nd, by a cookie mask | 22 |
| a dump that finds nothing, by a cookie mask | 14 |
| a bundle of 2,000, 5,000, 20,000 and 173,000 rules, from its first message to its commit | 20, 35, 130, 1,100 |

**Fix.** On Open vSwitch, six bits of a cookie hold a hash of the entry (`Pages`). If a table has over 20,000 entries, `GentleDump` counts one
page of a part, reads the part in pieces of up to 8,000, and pauses after each request for as long as it took. A write between two pieces
makes the part suspect, as any other does. Splitting by match can't work, since rules may differ in their priority alone.

The release before would take such entries for damage. So they are written only from format level 5, which turns its agents away.

**Tests.** `OpenVswitchTest.aLargeSliceIsReadBackInSmallDumps` and the one after it, and `IdentityTest`. SCRIPT

**Cost.** Beside 200,000 rules a takeover is about 3 s longer, and a re-read holds that switch's commits up for about 1.5 s more.
Every read of Open vSwitch asks for the tables' sizes first.

**What is left.** Rules that were written at level 4 are all on one page until they are written again. Each request still walks all entries, so the
stall grows with the tables. And a bundle stalls the thread too. It must be atomic, so a large write would have to become several bundles with states between
them that a successor can read back. That was not attempted.
