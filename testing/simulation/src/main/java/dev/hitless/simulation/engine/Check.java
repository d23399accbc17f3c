package dev.hitless.simulation.engine;

import java.util.function.Supplier;

/** Everything that a run can be failed for. The first five are the promises, in their order. */
public enum Check {
  /** A packet is handled under one committed version along its whole path. */
  ONE_VERSION_PER_PACKET,
  /** An acknowledged commit is in the ledger, once, as it was submitted, and takes effect. */
  ACKNOWLEDGED_COMMIT_SURVIVES,
  /** Edges stamp committed versions, never go back, and never show a refused commit. */
  VERSIONS_IN_COMMIT_ORDER,
  /** Nothing that a packet may still need is removed, and no packet is dropped unexcused. */
  NO_COMMITTED_FLOW_REMOVED,
  /** A switch that has accepted an epoch takes no write from an older one. */
  OLD_EPOCH_REJECTED,
  /** No packet meets another tenant's flow or leaves by another tenant's attachment. */
  TENANT_ISOLATION,
  /** No link is open to a switch that still holds slices from before it was entered. */
  STALE_SWITCH_IS_CUT_OFF,
  /** No survey counts as current once a record has changed what it would say. */
  CHANGED_SURVEY_IS_STALE,
  /** A switch that is only mute, or paused for up to 10 s, is never isolated. */
  ONLY_THE_DARK_ARE_ISOLATED,
  /** One that is dark is isolated within 15 s, and from then on no commit and no hold needs it. */
  COMMITS_PASS_THE_ISOLATED,
  /** A rebooted switch is back within 20 batches of the controllers, however busy they are. */
  OVERLOAD_KEEPS_NO_SWITCH_OUT,
  /** A link opens only after an answer, and an agent closes one without carrier within 2 s. */
  OPEN_LINK_IS_PROVEN,
  /** Routes change without a loop or a gap, go around what fails or drains, and otherwise stay. */
  UNDERLAY_CARRIES,
  /** An agent mends what another has written within 2 s, and answers nothing until it has. */
  FOREIGN_WRITE_MENDED,
  /** A switch that holds commits which the ledger has lost is quarantined, and never written to. */
  LOST_COMMITS_ARE_NOTICED,
  /** While the ledger has lost nothing, only a switch with a stray epoch is quarantined. */
  NO_FALSE_ALARM,
  /** One agent's stray epoch stops no other switch, and its own only until it is released. */
  ONE_AGENT_STOPS_NO_OTHER,
  /** Every controller reaches a switch that works and that any of them reaches, and no other. */
  REACHABLE_IS_TRUE,
  /** A commit that failed on silent switches stops no later one that leaves them alone. */
  FAILED_COMMIT_BLOCKS_NO_OTHER,
  /** A change that only a silent edge's own packets can meet is made, and answered promptly. */
  COMMITS_PASS_A_LAGGING_EDGE,
  /** A cut that leaves another path delays a commit by 3 s at most, and none once it is known. */
  CUT_IS_WORKED_AROUND,
  /** The loss of one hub delays a commit by 4 s at most, and that of both takes no switch out. */
  HUB_IS_DISPENSABLE,
  /** No tenant number, and no version of a tenant, is given out again after a restore. */
  NUMBERS_ARE_USED_ONCE,
  /** When a restore ends its hold, every trusted switch holds the ledger's policies and no more. */
  RESTORE_IS_COMPLETE,
  /** An agent whose switch is not the one that it names never takes it over, nor writes to it. */
  RIGHT_SWITCH,
  /** No bundle overflows a table, and no switch is promised more than its capacity. */
  TABLE_BOUNDS,
  WAY_BACK_HAD_ROOM,
  /** From an answer IN_FORCE on, every edge stamps that version or a later one. */
  IN_FORCE_IS_TRUE,
  /** No flow that a switch still caches contradicts what its agent confirms. */
  CONFIRMED_IS_TRUE_OF_PACKETS,
  /** At an answer COLLECTED, no switch holds anything for an older version. */
  COLLECTED_IS_TRUE,
  /** A read shows every commit that was made before it was asked. */
  READS_ARE_LINEARIZABLE,
  /** A request id goes to one change, which alone gets its outcome. Any other is told so. */
  ONE_CHANGE_PER_REQUEST_ID,
  /** A commit is cancelled only if its token is revoked, and none is made after that. */
  REVOKED_TOKEN_COMMITS_NOTHING,

  /** A commit whose answer waits for no audit file has its entry in the ledger. */
  COMMITS_ARE_AUDITED,
  /**
   * No deadline, confirm window or request id ends early, and the ledger ages no faster than time.
   */
  NOTHING_ENDS_EARLY,
  /** What was committed is valid, and what was refused had a cause. */
  RIGHT_VERDICT,
  /** Digests, room and flows that were kept up step by step equal those worked out afresh. */
  INCREMENTAL_EQUALS_RECOMPUTED,
  /** A ledger restored from its store equals the one in memory. */
  RESTORED_EQUALS_MEMORY,
  /** Replicas that have applied the same records hold the same state. */
  REPLICAS_AGREE,
  /** A healthy takeover, reconnection or agent restart reads back and rewrites nothing. */
  QUIET_HANDOVER,
  /** While agents are upgraded and nothing else goes wrong, no commit is refused. */
  UPGRADE_REFUSES_NOTHING,
  /** One that is stuck, paused, behind or slow to sync neither leads nor owns after 2.5 s. */
  SICK_CONTROLLER_IS_WORKED_AROUND,
  /** No shard and no leadership moves because all are starved, or because a sick one is idle. */
  NOTHING_MOVES_WITHOUT_CAUSE,
  /** A controller that has recovered gets its share of the shards back, a few at a time. */
  SHARDS_RETURN_GRADUALLY,
  /** Among callers that all keep asking, none gets more than its share and a fixed bound. */
  QUEUE_IS_FAIR,
  /** Under overload alone, each commit is made or turned away by its deadline, and not refused. */
  QUEUED_COMMIT_IS_ANSWERED,
  /** A guard drops what it denies and no more, wherever it is said to be in force. */
  GUARD_HOLDS,
  /** Once the faults stop, every request is answered and no garbage or pin is left. */
  SETTLES,
  /** A settled cluster writes nothing, and appends only one tick from each controller. */
  NO_BUSY_LOOP,
  /** No core throws. */
  CORE_KEEPS_RUNNING;

  public void require(boolean holds, Supplier<String> evidence) {
    if (!holds) {
      throw new Violation(this, evidence.get());
    }
  }
}
