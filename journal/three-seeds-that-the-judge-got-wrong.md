# Three failing seeds were mistakes of the simulation
<!-- topic: Bugs -->

**Found by** fresh seeds at `9af0c8e3`. A model traced each by its timeline.

| seed | check | the cause | the fix |
|---|---|---|---|
| 77101087 | `OLD_EPOCH_REJECTED` | A survey was taken under epoch 6, and its answer held for the flow cache. A later wait overtook that one, and the answer was dated by the later, after epoch 7 | Surveys are dated as writes are: never before they came, nor before the overtaken wait |
| 5300196 | `NO_COMMITTED_FLOW_REMOVED` | A switch rebooted during a restore, and was still blank at a second. It was blamed for lacking the first one's version, which no ledger has any more | It is excused as it would have been had it rebooted during the second |
| 7358 | `FOREIGN_WRITE_MENDED` | Saved flows put back a link's open entry, and the link then answered. The agent wanted just that entry, and so never wrote it | That one entry counts as mended once its link has answered |

**The test.** With only those three classes replaced, `9af0c8e3` passes all three seeds. No test here shows it, since any change to a core makes a seed another run.

**What is left.** Seed 5300970 looks like 7358: saved flows brought a blank switch the fixtures that its agent was about to write. The judge doesn't know which fixtures an agent will want. In 5300359 one tenant's backlog
was still committing, one version for each grace period of a second, when its 30 s ended. We changed neither.

**The cost.** None.
