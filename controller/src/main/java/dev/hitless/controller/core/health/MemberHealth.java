package dev.hitless.controller.core.health;

import dev.hitless.wire.peer.Heartbeat;
import java.util.Locale;
import java.util.Optional;

/**
 * How one controller stands.
 *
 * @param said its last heartbeat, which came {@code silentMs} ago
 * @param symptom the worst that it has
 * @param persists that symptom has lasted for as long as its first probation would
 * @param recoveringFrom one that it had, and for which it is still on probation
 * @param settled it has been up for long enough to take over from one that is worse
 * @param warm it may be given shards for balance alone
 */
public record MemberHealth(
    Heartbeat said,
    long silentMs,
    Optional<Symptom> symptom,
    boolean persists,
    Optional<Symptom> recoveringFrom,
    Fitness toOwn,
    Fitness toLead,
    boolean settled,
    boolean warm,
    Share share) {
  static final MemberHealth UNKNOWN =
      new MemberHealth(
          Heartbeat.getDefaultInstance(),
          Long.MAX_VALUE,
          Optional.of(Symptom.ABSENT),
          true,
          Optional.empty(),
          Fitness.DOWN,
          Fitness.DOWN,
          false,
          false,
          Share.WHOLE);

  /** To follow the controller's name. Empty if it is fit. */
  public Optional<String> whyUnfit() {
    return symptom
        .map(Symptom::description)
        .or(() -> recoveringFrom.map(past -> "is on probation after: " + label(past)));
  }

  /**
   * What ails one controller after another comes with the work, and would follow it. So one that is
   * or has just been sick itself takes over only from one whose symptom persists.
   */
  boolean mayRelieve(MemberHealth sick) {
    return sick.persists
        || (recoveringFrom.isEmpty() && symptom.filter(Symptom::isDelay).isEmpty());
  }

  /**
   * Two controllers may each know of a probation of their own that the other has missed. Neither
   * would lead if it went only by what it has seen of the other.
   */
  boolean wouldLeadBetterThan(Fitness fitness) {
    return toLead.isBetterThan(fitness) && said.getUnfitnessToLead() < fitness.ordinal();
  }

  public static String label(Symptom symptom) {
    return symptom.name().toLowerCase(Locale.ROOT);
  }
}
