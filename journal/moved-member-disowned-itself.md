# Agents dropped a member that had been moved

**Found by** a tester of the operator's tools, who followed the documents.

**How it showed.** After an added member had moved, its switches were relayed for good. With all three moved, agents redialled without end, and every commit was refused as `SWITCH_UNREACHABLE`.

**Cause.** The documents gave `--moved` only to the others. So the member told agents the address that it was added with, and an agent drops a controller that disowns the address at which it was reached.

**Fix.** The procedure was wrong, and now gives the member `--moved` too. With that the tester's script passes, with no change of code, so no test fails without the fix.
A member whose own `--member` disagrees with the ledger logs a warning. If the flag is left out, the bug is as it was.

**What failed.** Such a member at first named no controllers at all. It can't tell a move from another spelling of its address, and a second tester showed the harm: with `localhost` for `127.0.0.1`, agents never learned of new members,
and one death left every switch unreachable. That is undone, and `MemberWatchTest` keeps it so. Letting its own line win would, by reasoning, begin the first loop in that same cluster.

**Cost.** None.

**A second reader** broke the code of `0832bd5d`. The first script passed, but members that only spelt their own address otherwise named no newcomer to agents. One death of three then left every switch unreachable, which the release before survived. The move with `--moved` on all passed under load on that commit. The agents' loop also starts without a move, in the release before too: if each founder spells its own address for agents otherwise than the others do, about 100 streams end each second, and commits are refused.

**A second reader** ran the case of the other spelling again. No switch was relayed, and commits flowed after the death.
