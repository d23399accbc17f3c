package dev.hitless.ledger.raft;

import dev.hitless.ledger.gate.LogPosition;
import dev.hitless.ledger.gate.MemberReport;
import dev.hitless.wire.replication.RollCallAnswer;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.SortedSet;

/**
 * Keeps empty folders from electing a leader until an operator says that the cluster is new. To its
 * members, a new cluster looks like one whose machines were all rebuilt, or whose volumes are not
 * mounted. Thread-safe.
 */
final class Founding {
  static final String THE_ORDER =
      "`hitless cluster init`: every member's data folder is empty. Run that only for a new"
          + " cluster. Otherwise put the members' own folders back, or restore a backup";

  /** Many roll calls long. An order that has founded nothing is no licence for a later start. */
  private static final Duration ORDER_LASTS = Duration.ofSeconds(10);

  private FoundingState state = FoundingState.INCOMPLETE;
  private long orderedUntilNanos = System.nanoTime();

  /** The order is taken only if the result is {@link FoundingState#POSSIBLE}. */
  synchronized FoundingState order() {
    if (state == FoundingState.POSSIBLE) {
      orderedUntilNanos = System.nanoTime() + ORDER_LASTS.toNanos();
    }
    return state;
  }

  synchronized boolean isOrdered() {
    return System.nanoTime() - orderedUntilNanos < 0;
  }

  /**
   * What the start has to wait for, unless that is for the gate to say.
   *
   * @param heard this member's answer, and then the others'
   * @param awaited all who may be voters
   */
  synchronized Optional<String> onRollCall(List<RollCallAnswer> heard, SortedSet<String> awaited) {
    List<MemberReport> reports = heard.stream().map(MemberStatusPoll::forGate).toList();
    MemberReport own = reports.getFirst();
    if (reports.stream().anyMatch(each -> !each.log().equals(LogPosition.EMPTY))) {
      state = FoundingState.LEDGER_EXISTS;
      return Optional.empty();
    }
    state = FoundingState.INCOMPLETE;
    if (!own.voters().all().contains(own.member())) {
      return Optional.of("a running cluster to join");
    }
    List<String> silent =
        awaited.stream()
            .filter(name -> reports.stream().noneMatch(each -> each.member().equals(name)))
            .toList();
    if (!silent.isEmpty()) {
      return Optional.of(
          String.join(", ", silent)
              + ": no member that has answered holds a ledger. If this is a new cluster, start"
              + " them all and run `hitless cluster init`");
    }
    for (MemberReport other : reports) {
      if (!other.voters().equals(own.voters())) {
        state = FoundingState.LISTS_DIFFER;
        return Optional.of(
            ("the same --member list at every founder, and no --join: %s has the voters %s, and %s"
                    + " has %s. Correct that, and then run `hitless cluster init`")
                .formatted(own.member(), own.voters().all(), other.member(), other.voters().all()));
      }
    }
    state = FoundingState.POSSIBLE;
    return heard.stream().anyMatch(RollCallAnswer::getFounds)
        ? Optional.empty()
        : Optional.of(THE_ORDER);
  }
}
