package dev.hitless.controller.core.ownership;

import dev.hitless.controller.core.cluster.LedgerReplica;
import dev.hitless.controller.core.health.ClusterHealth;
import dev.hitless.controller.core.health.Fitness;
import dev.hitless.controller.core.health.MemberHealth;

/**
 * The time after a start in which a controller votes, but asks for no shards because its code is
 * still slow. It lasts only while the others can do without this one, and never comes back. See
 * journal/decisions/rehearsing-while-spared.md.
 */
public final class WarmUpPeriod {
  public enum Stage {
    /** It has yet to hear how the others are. */
    LISTENING,
    SPARED,
    OVER
  }

  private static final long LISTENING_MS = 500;

  /** An upgrade must go on even if the warm-up hangs. */
  private static final long LONGEST_MS = 25_000;

  /** In a smaller fabric no commit is wide enough for cold code to delay it much. */
  private static final int FEWEST_SWITCHES = 100;

  private static final long CALM_MS = 1_000;

  /** Under a heavy load no second is calm. */
  private static final long LONGEST_SETTLING_MS = 6_000;

  private final LedgerReplica replica;
  private Stage stage = Stage.OVER;
  private long lastedMs;
  private boolean wasSpared;
  private long lackedShareMs = -1;
  private long behindMs;

  WarmUpPeriod(LedgerReplica replica) {
    this.replica = replica;
  }

  public void begin() {
    stage = Stage.LISTENING;
  }

  public void end() {
    stage = Stage.OVER;
  }

  public Stage stage() {
    return stage;
  }

  /** From the controller's joining. */
  long lastedMs() {
    return lastedMs;
  }

  /**
   * Whether it has its share, and after a rehearsal has also worked off the tenants that came with
   * that. If another stopped earlier, it would have to take up half of all tenants at once.
   */
  boolean hasSettled(long sinceJoiningMs) {
    return lackedShareMs < sinceJoiningMs
        && (!wasSpared
            || sinceJoiningMs - Math.max(lackedShareMs, behindMs) >= CALM_MS
            || sinceJoiningMs - lackedShareMs >= LONGEST_SETTLING_MS);
  }

  void observe(long sinceJoiningMs, boolean hasItsShare) {
    lackedShareMs = hasItsShare ? lackedShareMs : sinceJoiningMs;
    behindMs = replica.isBehind() ? sinceJoiningMs : behindMs;
    if (stage == Stage.OVER) {
      return;
    }
    lastedMs = sinceJoiningMs;
    if (replica.ledger().fabric().switches().size() < FEWEST_SWITCHES
        || !replica.ownedShards().isEmpty()
        || sinceJoiningMs > LONGEST_MS) {
      end();
    } else if (othersAreEnough(replica.verdict())) {
      stage = Stage.SPARED;
      wasSpared = true;
    } else if (stage == Stage.SPARED || sinceJoiningMs > LISTENING_MS) {
      end();
    }
  }

  private boolean othersAreEnough(ClusterHealth verdict) {
    long able =
        verdict.members().keySet().stream()
            .filter(id -> !id.equals(replica.self()) && isAble(verdict.of(id)))
            .count();
    return 2 * able > verdict.members().size();
  }

  private static boolean isAble(MemberHealth other) {
    return other.toOwn().isBetterThan(Fitness.IMPAIRED) && !other.said().getWarmingUp();
  }
}
