package dev.hitless.controller.health;

import dev.hitless.wire.peer.Heartbeat;
import java.util.Locale;
import java.util.Optional;

/**
 * How one controller stands.
 *
 * @param said its last heartbeat, which came {@code silentMs} ago
 * @param symptom the worst that it has
 * @param recoveringFrom one that it had, and for which it is still on probation
 * @param settled it has been up for long enough to take over from one that is worse
 * @param warm it may be given shards for balance alone
 */
public record Assessment(
    Heartbeat said,
    long silentMs,
    Optional<Symptom> symptom,
    Optional<Symptom> recoveringFrom,
    Fitness toOwn,
    Fitness toLead,
    boolean settled,
    boolean warm) {
  static final Assessment UNKNOWN =
      new Assessment(
          Heartbeat.getDefaultInstance(),
          Long.MAX_VALUE,
          Optional.of(Symptom.ABSENT),
          Optional.empty(),
          Fitness.DOWN,
          Fitness.DOWN,
          false,
          false);

  /** To follow the controller's name. Empty if it is fit. */
  public Optional<String> whyUnfit() {
    return symptom
        .map(Symptom::description)
        .or(() -> recoveringFrom.map(past -> "is on probation after: " + label(past)));
  }

  public static String label(Symptom symptom) {
    return symptom.name().toLowerCase(Locale.ROOT);
  }
}
