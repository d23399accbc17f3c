package dev.hitless.controller.server.service;

import dev.hitless.wire.ledger.Vacancy;
import java.util.Comparator;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;

/**
 * The next step towards replacing a dead voter by a spare. One change of the voters does both, so
 * there are never fewer than before. Each step follows from the ledger and the list of members, so
 * any leader can take the next. A pure function.
 *
 * @param downMs for how long each controller that nobody hears has been so
 * @param readySpares the spares that run and store the log, each with the time that it waits
 * @param unlistedSpares the spares that answer, and are no members though nobody has removed them
 */
record SparePlan(
    Set<String> voters,
    Map<String, Long> downMs,
    SortedMap<String, Long> readySpares,
    Set<String> unlistedSpares,
    Optional<Vacancy> vacancy) {
  sealed interface Step {}

  /** Notes in the ledger what is to be done. */
  record Open(Vacancy vacancy) implements Step {}

  record Replace(String dead, String spare) implements Step {}

  /** A promotion takes its listener out of the list first, and a leader may stop just then. */
  record Readmit(String spare) implements Step {}

  /** For a place whose voter an operator, or a release before 0.10, has removed already. */
  record Promote(String spare) implements Step {}

  /** The place is filled, or there is no longer a reason to give it away. */
  record Close() implements Step {}

  Optional<Step> next() {
    return (vacancy.isPresent() ? continuing(vacancy.get()) : beginning())
        .or(() -> unlistedSpares.stream().sorted().findFirst().map(Readmit::new));
  }

  private Optional<Step> beginning() {
    return voters.stream()
        .filter(downMs::containsKey)
        .max(Comparator.comparing(this::downMsOf).thenComparing(Comparator.naturalOrder()))
        .flatMap(
            dead ->
                readySpares.keySet().stream()
                    .filter(spare -> isDue(dead, spare))
                    .findFirst()
                    .map(
                        spare ->
                            new Open(
                                Vacancy.newBuilder()
                                    .setDead(dead)
                                    .setSpare(spare)
                                    .setVoters(voters.size())
                                    .build())));
  }

  private Optional<Step> continuing(Vacancy open) {
    if (voters.contains(open.getDead())) {
      return Optional.of(
          isDue(open.getDead(), open.getSpare())
              ? new Replace(open.getDead(), open.getSpare())
              : new Close());
    } else if (voters.size() >= open.getVoters() || voters.contains(open.getSpare())) {
      return Optional.of(new Close());
    } else if (readySpares.containsKey(open.getSpare())) {
      return Optional.of(new Promote(open.getSpare()));
    }
    return readySpares.keySet().stream()
        .findFirst()
        .map(another -> new Open(open.toBuilder().setSpare(another).build()));
  }

  private boolean isDue(String dead, String spare) {
    return downMsOf(dead) >= readySpares.getOrDefault(spare, Long.MAX_VALUE);
  }

  private long downMsOf(String name) {
    return downMs.getOrDefault(name, 0L);
  }
}
