package dev.hitless.controller.core.event;

import java.util.EnumMap;
import java.util.Map;

/** How often things have happened in one controller's core since it started. */
public final class CoreCounters {
  /** What is counted. */
  public enum Name {
    CALLS_FORWARDED_AGAIN("Requests sent to their owner again, after a handover or a silence"),
    CALLS_JOINED_BY_ID("Repeats of large commits that needed only their request id"),
    CHANGES_FORWARDED_ON_REQUEST("Large changes sent to their owner, which did not have them"),
    CALLS_SHED("Requests turned away with 503 because their share of memory was full"),
    COMMITS_TOO_LATE("Commits turned away with 503 because their turn would have come too late"),
    MESSAGES_RELAYED("Messages passed on between two controllers that are cut from each other"),
    COMMITS_BEGUN("Commits proposed to the ledger"),
    COMMITS_JUDGED("Times that a waiting commit was checked for whether it can begin"),
    COMMITS_EXPIRED("Commits whose deadline came after they were begun, which aborts their wave"),
    COMMITS_HELD_BACK("Commits that had to wait for room or for a switch"),
    COMMITS_OVERTAKING("Commits that passed a waiting one of their tenant"),
    COMMITS_REFUSED("Commits refused before they began"),
    DRY_RUNS("Changes that were only to be checked and described"),
    JOBS_RUN("Jobs that were too long for the deciding thread, and ran on a worker"),
    JOBS_DROPPED("Jobs whose request had ended before they began, or before they did"),
    DRAFTS_OUTDATED(
        "Times that a large change had to be checked again, against a newer policy or fabric"),
    WAVES_SHARED("Waves of more than one commit"),
    WRITES_JOINED("Writes that waited to share a message with another"),
    WAVES_QUEUED("Waves that waited for their turn in the queue"),
    WAVES_ABORTED("Waves that began and were undone"),
    WAVES_INHERITED("Open waves taken over from another controller"),
    WAVES_OUTRUN("Waves that the ledger turned away at their begin"),
    AUTOMATIC_ROLLBACKS("Attempts to undo a commit that was not confirmed in time"),
    RECORDS_PROPOSED_AGAIN("Ledger records that were overdue and sent again"),
    RECORDS_STALE("Own ledger records that the fence ignored"),
    WRITES_SENT("Writes of a slice sent to agents"),
    WRITES_DECLINED("Writes that an agent could not make"),
    WRITES_MISMATCHED("Writes that found another slice than they expected"),
    ROUTE_ORDERS("Orders that set or read a switch's routes"),
    ORDERS_FENCED("Orders that an agent rejected for their old epoch"),
    DRIFTS_REPORTED("Times that something else was found to have written to a switch"),
    EDGES_PINNED("Times that a silent edge began to keep old versions live"),
    PINS_WIDENED("Times that a pin was made to cover a later version"),
    GRACE_ECHOES("Echoes sent to see whether a switch may be holding an old version's packets"),
    GRACE_DRAINS(
        "Frames sent over a link to see whether it may be holding an old version's packets"),
    GRACE_REPORTS("Reports from agents that such frames have come back"),
    UNDERLAY_SWEEPS("Times that routes were drained, for all old versions that were waiting"),
    GRACE_PERIODS_STRETCHED("Old versions whose drain was held up by a link or a switch"),
    VERSIONS_COLLECTED("Old versions given up"),
    SHARDS_GAINED("Shards that came to this controller"),
    SHARDS_LOST("Shards that left this controller"),
    SWITCHES_SURVEYED("Times that a switch's digests were compared with the ledger"),
    SHARDS_LISTED("Shards of a switch whose digests were read tenant by tenant"),
    TENANTS_RESTORED("Tenants that a restore took back to the ledger's policy"),
    SLICES_WITHDRAWN("Slices that a restore had to remove before it could write the ledger's"),
    ROLLOUTS_ADVANCED("Times that what a tenant has under way was looked at"),
    SLICES_SUSPECTED("Slices taken up for repair"),
    ENTRIES_SENT_WHOLE("Rules and attachments sent in whole slices, and not as differences");

    private final String meaning;

    Name(String meaning) {
      this.meaning = meaning;
    }

    public String meaning() {
      return meaning;
    }
  }

  private final long[] counts = new long[Name.values().length];

  void add(Name name, long amount) {
    counts[name.ordinal()] += amount;
  }

  public long get(Name name) {
    return counts[name.ordinal()];
  }

  public Map<Name, Long> snapshot() {
    var snapshot = new EnumMap<Name, Long>(Name.class);
    for (Name name : Name.values()) {
      snapshot.put(name, get(name));
    }
    return snapshot;
  }
}
