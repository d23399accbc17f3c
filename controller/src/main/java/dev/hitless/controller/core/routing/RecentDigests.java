package dev.hitless.controller.core.routing;

import dev.hitless.controller.core.cluster.LedgerReplica;
import dev.hitless.controller.core.event.Outbox;
import dev.hitless.controller.core.switches.SurveyScheduler;
import dev.hitless.policy.SwitchId;
import dev.hitless.policy.TenantId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * What the ledger has lately wanted of the switches that are catching up. Every commit of a tenant
 * changes the digests of all its edges, so a distant edge of busy tenants is never quite up to
 * date.
 */
final class RecentDigests {
  private static final long KEPT_MS = 5_000;

  /** One shard of one switch. */
  private static final class Trail {
    /** With the time at which each was replaced, the earliest first. */
    private final LinkedHashMap<Long, Long> replaced = new LinkedHashMap<>();

    private long current;

    Trail(long current) {
      this.current = current;
    }

    void moveTo(long digest, long nowMs) {
      if (digest != current) {
        replaced.putLast(current, nowMs);
        current = digest;
      }
      while (!replaced.isEmpty() && replaced.firstEntry().getValue() + KEPT_MS < nowMs) {
        replaced.pollFirstEntry();
      }
    }

    boolean includes(long digest) {
      return digest == current || replaced.containsKey(digest);
    }
  }

  /** The trails of one switch's shards, which began at a survey of that revision. */
  private record Past(long revision, List<Trail> shards) {}

  private final LedgerReplica replica;
  private final Outbox out;
  private final Map<SwitchId, Past> trails = new HashMap<>();

  RecentDigests(LedgerReplica replica, Outbox out) {
    this.replica = replica;
    this.out = out;
  }

  /**
   * Whether each digest is the ledger's, or lately was. The past begins at the first call since the
   * switch's survey last changed.
   */
  boolean include(SurveyScheduler.Findings findings) {
    SwitchId id = findings.switchId();
    Past past = trails.get(id);
    if (past == null || !replica.ledger().surveyRevisions().isCurrent(id, past.revision())) {
      past = new Past(findings.revision(), new ArrayList<>());
      trails.put(id, past);
    }
    List<Trail> shards = past.shards();
    for (int shard = 0; shard < findings.digests().size(); shard++) {
      long digest = replica.ledger().digest(id, shard);
      if (shard == shards.size()) {
        shards.add(new Trail(digest));
      }
      shards.get(shard).moveTo(digest, out.nowMs());
    }
    return IntStream.range(0, findings.digests().size())
        .allMatch(shard -> shards.get(shard).includes(findings.digests().get(shard)));
  }

  void onAdvanced(TenantId tenant) {
    if (trails.isEmpty()) {
      return;
    }
    int shard = replica.ledger().ownership().shardOf(tenant);
    trails.forEach(
        (id, past) ->
            past.shards().get(shard).moveTo(replica.ledger().digest(id, shard), out.nowMs()));
  }

  void clear() {
    trails.clear();
  }

  /** A switch that is away, or no longer catching up, starts afresh. */
  void keepOnly(Predicate<SwitchId> isCatchingUp) {
    trails.keySet().removeIf(isCatchingUp.negate());
  }
}
