# A second look at 0.8.0

A model that wrote none of the product read the judges that had had no second reader, tried what only its authors had tried, and ran the audit under load again.
It had three to seven cores of a crowded machine. The numbers are those of [the list of promises](../../docs/promises.md). "Held" means only that these runs saw nothing.

## Second readings

| change | verdict |
|---|---|
| `RIGHT_VERDICT` behind confirm windows | **It was looser than the manual,** since any version that had ever had a window excused a refusal. Now the named window must be open when the refusal is recorded, and at most 4 s past its length. The earlier strict try failed because it looked at each later answer, and not at the record |
| `DriftWatch`, for BFD on an unproven link | The agent does leave those entries out. **The excuse outlasted the closing entry** if the switch rebooted or a stranger removed it. It now ends then |
| The bound of the trial `ISOLATION` | **It allowed 15.5 s,** and P179 says 15. It is now 15. The return's 5 s are the lab's, and the 16 s more after a storm are within P181 |
| `UnprovenStartTrial`, 20 ms before the ledger goes back | The judge is unchanged. The trial no longer has an order land in the instant of the rollback, which no real restart is quick enough for. An order that is held up for longer is still judged |
| `FileCommitTest`, 214 lines fewer | That was `4fa96eeb4`, before 0.7.0, when files stopped being refused for blocks (P101). `BlocksTest` and `RandomFilesOverBlocksTest` have those cases, and judge packets, which is stricter |
| `Exchange` | The same checks. It notes an order when it is delivered, so an answer to an undelivered one now fails too |
| `AgentWarmUpTest` | Stricter: it counts the writes |
| `AccessTest`, `MachinesTest`, `LiveWebPageIT` | As strict, and changed as the manual did (P64, P198, P176) |
| `IsolationIT`, `IsolationMeetsOthersIT`, and `HeldFault` in `b86a68762` | As strict. They wait for the same conditions, and assert that the fault has lasted until then |
| The audit's `may_lag` and `awaits_switches` | They excuse what P176, P181 and P131 allow, and no more |
| The audit's excuses for isolation | Each needs an isolation with a cause. One is wider than the promise: a spine that stands still for over 10 s excuses the underlay's packets for as long, as on Open vSwitch any paused switch does |
| `forgeries.mix` | It forges a DSCP that no version has, which is easier to notice than a mix that looks like another version. The other forgeries cover a wrong version |

The runs below showed three more faults of the audit. It took a token for revoked only after a 200, and so judged nothing after a lost answer and a 404.
Two forgeries could pick a packet whose loss is no finding: one beside a planned isolation, and one from an endpoint to itself.
