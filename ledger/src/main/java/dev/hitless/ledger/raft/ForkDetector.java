package dev.hitless.ledger.raft;

import static java.util.Comparator.comparing;
import static java.util.stream.Collectors.toCollection;

import dev.hitless.ledger.gate.LogPosition;
import dev.hitless.ledger.gate.Terms;
import dev.hitless.ledger.gate.Voters;
import dev.hitless.wire.replication.RollCallAnswer;
import dev.hitless.wire.replication.TermRun;
import dev.hitless.wire.replication.TermSkip;
import java.util.List;
import java.util.Optional;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * Notices that the best log is of another history than another member's. A start from old disks
 * skips terms, so one of its disks outranks the newer ones that were left aside. No I/O.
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

  /** What a start has to wait for, if electing the best log would erase another history. */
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
    Voters voters = MemberStatusPoll.forGate(best).voters();
    if (!voters.isMajority(parted)) {
      // Voters that have forgotten nothing go on, and only the member that they would erase waits.
      boolean allWait =
          voters.mayHaveForgotten(answers.stream().map(MemberStatusPoll::forGate).toList());
      parted.clear();
      answers.stream()
          .filter(each -> allWait || each.equals(heard.getFirst()))
          .filter(each -> wasLeftAside(each, best, voters))
          .forEach(each -> parted.add(each.getName()));
    }
    return !parted.isEmpty()
        ? Optional.of(
            ("a choice between two histories: %s have entries that %s, which was started later,"
                    + " may erase. Copy every folder, empty those of the history to give up, and"
                    + " start again")
                .formatted(String.join(", ", parted), best.getName()))
        : Optional.empty();
  }

  /**
   * Whether the best log goes on from an unproven start that didn't have the other's disk. All
   * voters take part in such a start, and it goes on from the best of their logs. A listener may
   * have had a few more entries, which were never committed.
   */
  private static boolean wasLeftAside(RollCallAnswer other, RollCallAnswer best, Voters voters) {
    LogPosition end = MemberStatusPoll.forGate(other).log();
    return Stream.concat(
            firstTermAfter(end, best.getTermsList()).stream(), firstSkipAfter(end, best))
        .anyMatch(
            start -> {
              var startedFrom = new LogPosition(start.getFromTerm(), start.getFromIndex());
              return Terms.haveASkipBetween(end.term(), start.getTerm())
                  && Terms.eraOf(end.term()) == Terms.eraOf(start.getTerm())
                  && !startedFrom.isAtLeast(end)
                  && (voters.all().contains(other.getName()) || end.isFarPast(startedFrom.index()));
            });
  }

  private static Optional<TermSkip> firstTermAfter(LogPosition end, List<TermRun> runs) {
    int later = (int) runs.stream().filter(run -> run.getTerm() > end.term()).count();
    if (later == 0) {
      return Optional.empty();
    }
    TermRun next = runs.get(later - 1);
    // Where the log no longer shows the term before, only a longer log is known to be better.
    return Optional.of(
        TermSkip.newBuilder()
            .setTerm(next.getTerm())
            .setFromTerm(later < runs.size() ? runs.get(later).getTerm() : end.term())
            .setFromIndex(next.getFirstIndex() - 1)
            .build());
  }

  /** The state remembers it when the log no longer does. */
  private static Stream<TermSkip> firstSkipAfter(LogPosition end, RollCallAnswer best) {
    return best.getSkipsList().stream().filter(skip -> skip.getTerm() > end.term()).limit(1);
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
