# The documented set-up wiped another program's tables (K16)

**Found by** the review of `9aeba45`.

**How it showed.** `ovs-vsctl del-controller`, the first command of [the set-up](../../docs/agent.md), emptied table 20 of a bridge that was in
secure mode already. The step before had promised that tables from 8 on are left alone.

**Cause.** Open vSwitch clears a bridge when it loses its last controller. The page knew that only of a change of the fail mode.

**Fix.** The step saves the groups and those tables, and puts them back. The agent's own advice to run `del-controller` says what it clears.
It no longer advises moving flows to later tables, which no packet reaches.

**Test.** `OpenVswitchTest.theDocumentedSetUpKeepsTheFlowsInOtherTables` runs the page's commands. The review's script runs only the
`ovs-vsctl` lines, and exits 0 for the warning.

**Cost.** Those tables are empty between two commands, and meters have to be added by hand.

**A hole, found by a tester.** With 1,000 groups the dump has several headings, so no group was put back, and then no flow. A flow of the agent's tables that
named a later table in an action was put back. Both patterns are mended, and the test has both cases.

**A second reader** ran the page's commands on bridges in both fail modes, with chained groups, tunnel options, time-outs and a meter. Besides that hole, which the mended commands
no longer show, a group lost its `selection_method`, and one flow whose meter was missing kept all flows from being put back. The page warns of both.
