package dev.hitless.client;

/**
 * What a client has sent since it was made.
 *
 * @param hedges attempts sent while an earlier one was still unanswered
 * @param retries attempts sent after all earlier ones had failed
 * @param overloads answers that gave a time to retry
 */
public record Counters(long attempts, long hedges, long retries, long overloads) {
  static final Counters NONE = new Counters(0, 0, 0, 0);
  static final Counters FIRST_ATTEMPT = new Counters(1, 0, 0, 0);
  static final Counters HEDGE = new Counters(1, 1, 0, 0);
  static final Counters RETRY = new Counters(1, 0, 1, 0);
  static final Counters OVERLOAD = new Counters(0, 0, 0, 1);

  Counters plus(Counters other) {
    return new Counters(
        attempts + other.attempts,
        hedges + other.hedges,
        retries + other.retries,
        overloads + other.overloads);
  }
}
