# Reading a large slice stopped Open vSwitch's forwarding (S3)

**Found by** the review of `9aeba45`.

**How it showed.** Beside a slice of 200,000 rules, each restart of the agent cost another tenant over 1,000 of its 5,000 packets a second,
and so did each routine re-read.

**Cause.** Open vSwitch builds a whole dump on its main thread, which in the user-space datapath also forwards. A slice was never split.

| the main thread's time, with 200,000 rules | ms |
|---|---|
| a dump of all | 190 |
| a dump of a 32nd, by a cookie mask | 22 |
| a dump of a 64th, by a whole cookie | 5 |
| a dump that finds nothing, by a cookie mask | 14 |
| a bundle of 2,000, 5,000, 20,000 and 173,000 rules, from its first message to its commit | 20, 35, 130, 1,100 |

**Fix.** On Open vSwitch, the rules of a slice of over 2,000 have a hash in six bits of their cookies (`Pages`). A rule table of over 20,000 is
dumped one whole cookie at a time, which the switch has an index for, with a pause after each (`GentleDumps`). `CookieCensus` knows the cookies: it counts the
pages of each tenant until they add up to the table's size, and then follows the writes. If they don't add up there are strays, and masks are used. A write between two
pieces makes the part suspect, as any other does.

**What failed.** Pieces by cookie mask alone (the first commit of this fix) still lost 250 to 3,000 packets at each restart on a busy machine, since each request walks the whole table.
Splitting by match can't work: rules may differ in their priority alone.

The release before would take such entries for damage. So they are written only from format level 5, which turns its agents away.

**Tests.** `OpenVswitchTest.aLargeSliceIsReadBackInSmallDumps` and the two after it, and `IdentityTest`. The review's script lost no packet in three restarts and a cycle of re-reads, and the longest delay was 21 ms.

**Cost.** Beside 200,000 rules a takeover is about 2 s longer, and a re-read holds that switch's commits up for longer too.
Every read of Open vSwitch asks for the tables' sizes first.

**What is left.** Rules that were written at level 4 are all on one page until they are written again. Where the sum
can't be made exact, as under writes that never let up, masks are used. A bundle stalls the thread too, which was [mended later](large-bundles.md).

**A second reader** found that one commit during the count had all 64 pages of every tenant counted, again and again. With 8,000 tenants of three rules, an upgrade
under commits took about 55 s, and nobody served for 3.4 s. Now only the cookies that were written meanwhile are counted again, so the sum needs no allowance in which a stray could hide, and small
cookies are asked about together: 5.5 s and 0.8 s, in one run each (`aCommitDuringAnUpgradeDoesNotHaveEveryPageOfEveryTenantCounted`). The review's script still lost nothing.
Beside 22,000 rules, commits and traffic, an agent went from the release before to this one, back and forth again, and the level was raised. No packet was lost
and nothing was repaired. Paged rules that `ovs-ofctl` deleted or altered were mended, with an agent running and after one had been down.

## Attachments

Their two tables were still dumped whole. Beside 32,000 attachments, two restarts of the agent cost another tenant 382 and 1,476 packets. A part with over 4,000 of them is now read in pieces, by the low bits of the VLAN.
A stray may name no VLAN, so the pieces must add up to the switch's count, or the part is dumped whole after all. Two restarts then lost none, and took 7 s where they had taken 4.5 and 6 s.
The test is `OpenVswitchTest.manyAttachmentsAreReadBackInSmallDumps...`.

**A second reader** killed and replaced agents and cut their connections in flips of 3,600 attachments for as many others. No packet was lost or met a mix, and the tables ended with the right numbers of entries. A stray without a VLAN was only read.
