# The state of 0.10.0

This release mends the worst bugs of 0.9.0, and adds no feature. It runs at levels 12 and 13. Level 13 is pinned, so the next change of a format takes level 14 and a new release name.
[The known issues](../../docs/known-issues.md) list what is open. All work was done by models, on a machine that was too crowded for any time to count.

## What is mended

Each author ran the script that had shown the bug, where there was one, and it passed. The exceptions are under "What was not done".

| cause | mended | mended in part |
|---|---|---|
| One caller stops the cluster | LI1, ED8 | |
| A tenant reaches or sees another | AC1, AC2, AC4, AC5, AC6, PK1, RC5, WP2, Y16, 11-N22 | 11-N16, 11-N17, 11-N20, K12 |
| Files, edits and rollbacks | ED1 to ED3, ED5, ED6, ED9 to ED15, RC3, LI5, ST1, AB2 | ED7, Y14, 11-N10, 11-N14 |
| Taking access away | LI2, LI6, ED4, Y12, Y13, AC3, AC8, ST3 | LI4 |
| Whose a place is | PK2, PK3, RC1, RC2, AB7, Y15, TO5, TO8 | Y10, Y11, AB1, 11-N18, 11-N27 |
| The ledger and its spare | LG1 to LG7, FS2, TR3, 11-N2, the second half of K38 | 11-N1, 11-N21 |
| Isolation and links | AB3 to AB5, AB8, OP2, PK7, LI3, 10-S1 | |
| Health | 10-S2, TR1, TR2 | |
| Neutron | NE1 to NE3, NE5 to NE9, Y17, 11-N7, 11-N8 | 11-N5 |
| Operators' tools and clients | OP3, AC7, AC9, TC1, TC3, TC5 to TC7, TO3, TO4, TO6, TO9 | TO1, TO2, TC8 |
| The older levels | 11-N3, 11-N4, OP4 | |

[The new testers](tests-for-0.10.0.md) made 20 finds, which are the TR, TO and TC above. TC2, TC4 and TO7 are untouched.
The cure for 3-T24 was [built and taken back](../bugs/icmp-error-outlives-its-rule.md#gateways), since it needs a format level.

## Where the fixes depart from the plan

- Who brought an item of a file is still told by comments, which the controller now puts back in each stored file.
- The ledger notes only the places whose taking a switch may have missed, and gives no attachment a tenure.
- A hold that ends without some switch skips versions only if no agent that was heard had kept a mark.
- The Neutron driver deletes a tenant only for a deletion that it has recorded in Neutron's database. It uses no cloud's identity and no threshold.
- There is no one table of usable links yet. The last way is asked for again when links close.

## What it costs

- A token without ports is refused beside other tenants' machines, and a lone controller may need `--lone-controller`. The changelog has the steps.
- A deleted tenant's history can expire, which narrows P32 and P162. P17 has a new exception.
- Agents set `lacp=passive` on named interfaces from level 13. Nobody has measured that, nor the recent marks, nor the forgetting of connections.
- A switch with a peering between hosts elsewhere can't be isolated until the peering has moved.

## Second readings

Two models that wrote none of the fixes read the product's changes, and ran nothing. They found [two false consents](../bugs/consent-without-a-key.md) and [a list without a bound](../bugs/takings-had-no-bound.md), which are mended, three faults in the cure for 3-T24, and LG8 and Y10a, which are open.
They did not read the changes to health, isolation, the underlay, the reading of files, adoption, the clients or the Neutron driver.

A third read every changed test, and found none that hides a failure.

| test | verdict |
|---|---|
| `IsolationTest`, `OutdatedPolicyTest`, `WideChangeTest`, `BoundPortsTest`, `IntactDiskTest`, Neutron's stuck change, and the tokens that got `*:*` | As strict. One assertion of `BoundPortsTest` was put back |
| The simulation's `Referee` | Slightly looser: it trusts the product that a skip of versions was needed. Only unit tests catch a needless one |
| The tests of levels 9 to 11 | They may go. The end of an unproven start at level 12 had lost its test, and has one again. Tables of level 9 still have none |
| `aControllerDoesNotCutItselfOff` | As strict, but the refusal by a lone controller now has no test |
| `SliceWatch.wasTakenPast` and `Policy.needsFlow`, which had no second reader in 0.9.0 | Both are sound. The first has no test of its own |

## What was not done

- **No fix has been tried on real processes by anybody but its author.** The riskiest are the seals, the forgetting of connections, removals on full tables, the spare's joint change and the default token.
- Most open bugs have no test that is expected to fail. The known issues put those in tables.
- These tests were not seen failing without their fixes: those of LG2, Y11, TO3, TO6, OP3, NE1, NE8, 11-N5 and 11-N8, and `SparingTest`. The demo's fit to a small machine has no test.
- The scripts of LI3, LG7, FS2, TC3, TC6 and TC8 were not run again. That of TO1 still fails.
- No fresh seeds were run, nor `audit.load`, nor anything at full size. The seeds of 10-S1 and 10-S2 were not run with their fixes, and unit tests have taken their place.
- The hangs of the kernel's test (11-N41) and of `OutdatedMembersTest` (11-N42) did not come again, and are not traced. A job is now ended after five times its usual time, or ten minutes, with a dump of its threads.
- The branches that only levels below 12 ran are [not deleted yet](../decisions/lowest-level-12.md).

## Leads

- Restores, edits of the fabric and the raise, during a confirm window with edits. By reading, a rollback from the command line under a drain may drop changes in JSON if the file has expired.
- An edit's reservation for its rollback is not checked against its token's share.
- A removal on a full table, followed by a new holder of that address.
- A failover or restore during a compressed step, and the revival of a tenant whose history was dropped.
- The leader's death between unlisting a spare and the joint change, and a replacement beside 0.9.0.
- Seals beside a guest that speaks LACP, on real taps, and on thousands of ports. Bars across a lost database.
- A restore forgets no connections. A machine without an id that tags its own frames still gets past the fix of AB1.
- Neutron under uWSGI itself, and beside a driver of 0.9.0. A port that is enabled again may get another of its addresses as its lease.

## The runs

| run | build | verdict |
|---|---|---|
| `./hitless demo` on four cores of a machine with a load of 150 | `9596a51bd` with the demo's fit and the first fixes | Passed, in one run |
| `./check`, beside other work | `36d9817be` | Ended after 15 jobs, which had passed |
| `./check unit`, at a load of 380 | `60969847f` | Ended early. `OverloadTest` failed, since it assumes that 2,000 requests are sent within 7 s |
| `./check`, in 42 minutes | `0ac2c3de8` | 4,305 tests passed, among them the 3,000 seeds, the planted bugs, the kernel datapath and the upgrade from 0.9.0 under traffic. Three failed: the formatting, `FenceFileTest`, which still expected level 9, and [`IsolationIT`](../bugs/flap-refused-an-isolation.md). All three have fixes |

After that check came those fixes, the taking back of 3-T24's cure, and the second readers' two fixes. There was no time for a whole check of the result.
