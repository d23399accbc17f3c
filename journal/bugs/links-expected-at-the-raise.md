# A link that was only expected at the raise opened unproven

**The problem.** Seeds 1959 and 2471 of `7ceaa51e` opened a link at level 6 that had never answered. Its far switch had just been entered in the fabric and was still distrusted, so at level 5 the agent knew the cable and kept the
link out of its tables. At that level no link is marked unproven, and the raise left all marks as they were. When the far switch became trusted, the link opened on the fabric's word. A miscabled one could have leaked.

| option | verdict |
|---|---|
| Excuse it, as for the links that are open at the raise | Those are spared because closing them drops packets. This one carried none |
| **At the raise, every link that isn't open starts unproven** | Chosen. It costs one question for each such link, once |

**A wrong guess.** Two earlier seeds with the same message were put down to [one mistake of the judge](../decisions/link-state.md), and only the first had been traced. The second, 76899, may have been this bug.
