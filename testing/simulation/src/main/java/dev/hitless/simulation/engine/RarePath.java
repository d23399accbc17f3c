package dev.hitless.simulation.engine;

/** Situations that the simulation means to bring about. A large run fails if it misses one. */
public enum RarePath {
  PROPOSAL_LOST,
  PROPOSAL_REPEATED,
  SNAPSHOT_INSTALLED,
  CLOCK_FOUND_WRONG,
  UNFIT_LEADER_MADE_WAY,
  /** A record landed after its author had lost the shard. */
  ZOMBIE_RECORD_IGNORED,
  /** A begin lost the race for room or an attachment in the log itself. */
  BEGIN_LOST_RACE,
  WAVE_SHARED,
  WAVE_ABORTED,
  WAVE_FINISHED_BY_NEW_OWNER,
  /** A commit left behind a switch that had not confirmed it. */
  MOVED_OFF_SILENT_SWITCH,
  FAILED_COMMIT_LEFT_A_SILENT_SWITCH,
  /** A commit continued a series, and went without a switch that may hold an aborted wave. */
  COMMITTED_PAST_A_LEFTOVER,
  /** A commit went without a switch whose links an eviction had closed. */
  COMMITTED_PAST_A_CUT_OFF_SWITCH,
  COLLECTED_PAST_A_PIN,
  COLLECTED_ON_EVIDENCE,
  PIN_WIDENED,
  PINNING_EDGE_EVICTED,
  SWITCH_REMOVED_FROM_FABRIC,
  /** A switch was in the fabric again with its old slices, and a neighbour had been surveyed. */
  LINK_CLOSED_TO_A_STALE_SWITCH,
  SWITCH_QUARANTINED,
  HELD_BY_A_FALSE_ALARM,
  HELD_BY_LOST_COMMITS,
  LOST_COMMITS_ON_FEW_SWITCHES,
  LEDGER_GREW_PAST_A_LOST_MARK,
  RESTORED_WITHOUT_A_SWITCH,
  BACKUP_RESTORED_TWICE,
  LEVEL_RAISE_PROPOSED,
  LOST_LEVEL_RAISED_AGAIN,
  ATTACHMENT_CHANGED_HANDS,
  UNCONFIRMED_COMMIT_ROLLED_BACK,
  LIVE_VERSIONS_AT_BOUND,
  REBOOT_DURING_OPEN_WAVE,
  STALE_WRITE_REJECTED,
  STREAM_SUPERSEDED,
  /** It had waited in a hub, or on the way from one. */
  ORDER_OF_AN_ENDED_CHANNEL,
  STREAM_RELAYED,
  /** The controller that the agent reached was cut from the one that it wanted. */
  STREAM_RELAYED_TWICE,
  AGENT_DEMOTED,
  TABLES_HANDED_OVER,
  /** An agent ended its streams, because its switch or its disk hung. */
  AGENT_REPORTED_A_STALL,
  FOREIGN_WRITE_MENDED,
  FLOW_MONITOR_PAUSED,
  /** A commit was sent again while an earlier attempt had no answer yet. */
  COMMIT_HEDGED,
  /** A commit was sent again by its id alone, and the owner didn't have it. */
  CLIENT_ASKED_FOR_THE_CHANGE,
  /** Another change came under a request id that had no outcome yet. */
  REQUEST_ID_BOUND,
  /** A request id was cancelled while its owner knew nothing of it. */
  CANCELLED_IN_ADVANCE,
  CANCELLED_OUT_OF_A_SHARED_WAVE,
  /** A cancellation lost to the commit. */
  CANCELLATION_TOO_LATE,
  ANSWERED_WITH_PENDING_EDGES,
  ANSWERED_IN_FORCE_ELSEWHERE,
  /** An edge had not confirmed a wave, whose change only its own packets could meet. */
  COMMITTED_PAST_A_LAGGING_EDGE,
  /** A version was said to be in force before an edge that it doesn't concern had flipped. */
  IN_FORCE_AT_A_BYSTANDER,
  ANSWERED_COLLECTED,
  GATE_RESTARTED_COLD,
  GATE_REFUSED_A_VOTE,
  GATE_REFUSED_A_DEPOSED_LEADER,
  CACHED_FLOW_WAS_STALE,
  PACKET_DELIVERED,
  PACKET_CARRIED_BY_THE_UNDERLAY,
  PACKET_HELD_PAST_THE_GRACE_PERIOD,
  VERSION_KEPT_FOR_A_STALLED_SWITCH,
  PACKET_MET_BLANK_SWITCH,
  STALE_PACKET_DROPPED
}
