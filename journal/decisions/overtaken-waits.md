# A wait that overtook another misdated an answer
<!-- topic: Testing -->

**The problem.** Seed 1274 of `7ceaa51e` said that a switch took a write of epoch 12 after it had accepted 13. Its timeline shows the write in the tables at 4,747.0 ms, and the first order of epoch 13 leaving the controller
at 4,748.4. So the fence held. The write's answer was waiting for the flow cache. A later wait, begun at 4,752.3, ended first and set it free, and the simulation dated every freed answer by that wait's beginning.

| option | verdict |
|---|---|
| Let waits end in order | Real ones don't, and that path of the agent would go untested |
| Date the answers by the overtaken wait | Excuses a stale write that is applied between the two |
| Have the agent withdraw a held answer at a new epoch | Denies a write that did happen, only to please a judge |
| **Date them by the latest of the overtaken wait, the order's arrival and the last change to the write's tenant** | Chosen |

A write that changes a flow, or that arrives, after a newer epoch was accepted still fails the seed. Four more of the first 3,000 seeds had failed with the same message, and pass now. No seed's run changes.
A second model read the change, and found it looser for surveys and routes. So those are dated as before, as are the answers of waits that overtook nothing.
