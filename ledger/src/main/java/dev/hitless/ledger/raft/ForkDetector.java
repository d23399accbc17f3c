package dev.hitless.ledger.raft;

import static java.util.Comparator.comparing;
import static java.util.stream.Collectors.toCollection;

import dev.hitless.ledger.gate.Terms;
import dev.hitless.wire.replication.RollCallAnswer;
import java.util.List;
import java.util.Optional;
import java.util.TreeSet;

/**
 * Notices that the best log is of another history than a majority's. A start from old disks skips
 * terms, so one of its disks outranks the newer ones that were left aside. No I/O.
 */
final class ForkDetector {
  static final String LEFT_OUT =
      "the others were started without it, from disks from before it was added, so it"
          + " may hold commits that they lack. To get those back, stop all controllers, move the"
          + " others' data folders aside, and start them all with this one in --member. To give"
          + " them up, keep a copy of this one's folder, then empty it";

  private ForkDetector() {}

  /**
   * Whether the first is a voter that the other's later history has neither added nor removed.
   * False where removals may have been forgotten, as by a restore. That and a forced start are an
   * operator's choice anyway.
   */
  static boolean isLeftOut(RollCallAnswer own, RollCallAnswer other) {
    String name = own.getName();
    long removedAt = new RemovedMembers(other.getRemovedAtMap()).latestPossibleOf(name);
    return Terms.haveASkipBetween(own.getLastTerm(), other.getLastTerm())
        && Terms.eraOf(own.getLastTerm()) == Terms.eraOf(other.getLastTerm())
        // Releases before 0.5 don't say when they removed whom.
        && other.hasLineage()
        && own.getVotersList().stream()
            .anyMatch(each -> each.getName().equals(name) && each.getAddedAt() > removedAt)
        && !MemberStatusPoll.forGate(other).voters().all().contains(name)
        && other.getListenersList().stream().noneMatch(each -> each.getName().equals(name));
  }

  /** What a start has to wait for, if electing the best log would erase a majority's entries. */
  static Optional<String> among(List<RollCallAnswer> heard) {
    List<RollCallAnswer> answers = MemberStatusPoll.withoutLoneBackups(heard);
    if (answers.stream().anyMatch(RollCallAnswer::getOverridden)) {
      return Optional.empty();
    }
    RollCallAnswer best =
        answers.stream().max(comparing(each -> MemberStatusPoll.forGate(each).log())).orElseThrow();
    var parted =
        answers.stream()
            .filter(each -> hasPartedFrom(best, each))
            .map(RollCallAnswer::getName)
            .collect(toCollection(TreeSet::new));
    return MemberStatusPoll.forGate(best).voters().isMajority(parted)
        ? Optional.of(
            ("a choice between two histories: %s have entries that %s, which was started later,"
                    + " may erase. Copy every folder, empty those of the history to give up, and"
                    + " start again")
                .formatted(String.join(", ", parted), best.getName()))
        : Optional.empty();
  }

  /** True, too, if the best log doesn't show its terms that far back. */
  private static boolean hasPartedFrom(RollCallAnswer best, RollCallAnswer other) {
    return Terms.haveASkipBetween(other.getLastTerm(), best.getLastTerm())
        && other.getLastIndex() >= 0
        && best.getTermsList().stream()
            .filter(run -> run.getFirstIndex() <= other.getLastIndex())
            .findFirst()
            .filter(run -> run.getTerm() == other.getLastTerm())
            .isEmpty();
  }
}
