package dev.hitless.ledger.raft;

import static java.util.Comparator.comparing;

import dev.hitless.ledger.gate.LogPosition;
import dev.hitless.ledger.gate.MemberReport;
import dev.hitless.ledger.gate.Terms;
import dev.hitless.ledger.gate.Voters;
import dev.hitless.wire.replication.MemberAddress;
import dev.hitless.wire.replication.RollCallAnswer;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Who votes, by the best log that this member has heard of since it started. The gate takes the
 * voters from the best log that answers. When the others fall silent, that is a part of the log,
 * whose list of members may be long out of date. No I/O.
 */
final class KnownVoters {
  private final List<Member> named;
  private RollCallAnswer remembered = RollCallAnswer.newBuilder().setLastIndex(-2).build();
  private List<MemberAddress> doubted = List.of();
  private List<String> namesakes = List.of();

  /** Takes the members that this one was started with. */
  KnownVoters(List<Member> named) {
    this.named = named;
  }

  /** The answers that count, this member's first, each with the voters to go by. */
  List<RollCallAnswer> correct(List<RollCallAnswer> answers) {
    List<RollCallAnswer> counted = MemberStatusPoll.withoutLoneBackups(answers);
    RollCallAnswer bestNow = counted.stream().max(comparing(KnownVoters::log)).orElseThrow();
    RollCallAnswer best = log(bestNow).isAtLeast(log(remembered)) ? bestNow : remembered;
    // A backup names no voters. Its holder gives those that it was started with, and may be
    // emptied.
    if (!Terms.isFirstOfAnEra(best.getLastTerm())) {
      remembered = best;
    }
    doubted = silentButMayVote(best, counted);
    namesakes =
        answers.stream()
            .skip(1)
            .filter(each -> joinsUnderAFoundersName(each, best))
            .map(RollCallAnswer::getName)
            .toList();
    return answers.stream()
        .filter(answer -> !namesakes.contains(answer.getName()))
        .map(
            answer ->
                answer.toBuilder()
                    .clearVoters()
                    .addAllVoters(best.getVotersList())
                    .addAllVoters(doubted)
                    .clearOutgoingVoters()
                    .addAllOutgoingVoters(best.getOutgoingVotersList())
                    .build())
        .toList();
  }

  /** Those that the last roll call waited for though the best log doesn't make them voters. */
  List<MemberAddress> doubted() {
    return doubted;
  }

  /** Those that answered the last roll call, but are not the voters of those names. */
  List<String> namesakes() {
    return namesakes;
  }

  /** Then that founder has been removed, and the best log is too old to know it. */
  private static boolean joinsUnderAFoundersName(RollCallAnswer answer, RollCallAnswer best) {
    String name = answer.getName();
    return log(answer).equals(LogPosition.EMPTY)
        && answer.getListenersList().stream().anyMatch(each -> each.getName().equals(name))
        && !log(best).equals(LogPosition.EMPTY)
        && !Terms.isFirstOfAnEra(best.getLastTerm())
        && best.getVotersList().stream()
            .anyMatch(each -> each.getName().equals(name) && each.getAddedAt() == Member.FOUNDING);
  }

  /**
   * Even the best log may be from before they were made voters, whether it has them as listeners,
   * as removed, or not at all. A lone voter must hear from all that it was started with. Otherwise
   * it takes two to hide a commit, or one that has replaced a voter.
   */
  private List<MemberAddress> silentButMayVote(RollCallAnswer best, List<RollCallAnswer> answers) {
    if (isSettled(best, answers)) {
      return List.of();
    }
    Set<String> known = new HashSet<>(MemberStatusPoll.forGate(best).voters().all());
    boolean lone = known.size() == 1;
    answers.forEach(answer -> known.add(answer.getName()));
    var silent = new LinkedHashMap<String, MemberAddress>();
    named.forEach(each -> silent.put(each.name(), each.toWire()));
    silent.keySet().removeAll(known);
    boolean missesAny = lone && !silent.isEmpty();
    best.getListenersList().forEach(each -> silent.putIfAbsent(each.getName(), each));
    silent.keySet().removeAll(known);
    return missesAny || silent.size() > 1
        ? List.copyOf(silent.values())
        : mayHaveReplacedAVoter(best, answers).filter(each -> known.add(each.getName())).toList();
  }

  /**
   * A removed voter's disk may be emptied or set back. One bad disk beside it then makes a majority
   * of the old voters that knows nothing of the change, and a voter that missed the change has old
   * settings too. So the others' settings count as well. A name that the log explains, as a
   * listener or as removed, is waited for only beside an empty disk.
   */
  private static Stream<MemberAddress> mayHaveReplacedAVoter(
      RollCallAnswer best, List<RollCallAnswer> answers) {
    Voters voters = MemberStatusPoll.forGate(best).voters();
    List<MemberReport> reports = answers.stream().map(MemberStatusPoll::forGate).toList();
    if (!voters.mayHaveForgotten(reports)) {
      return Stream.empty();
    }
    Stream<MemberAddress> listed =
        answers.stream().flatMap(each -> each.getStartedWithList().stream());
    if (voters.includeAnEmptyLog(reports)) {
      return Stream.concat(listed, best.getListenersList().stream());
    }
    Set<String> explained = new HashSet<>();
    answers.forEach(each -> explained.addAll(each.getRemovedList()));
    best.getListenersList().forEach(each -> explained.add(each.getName()));
    return listed.filter(each -> !explained.contains(each.getName()));
  }

  /**
   * A change of members is on a majority's disks. A leader's word is no proof: it may be deposed.
   */
  private static boolean isSettled(RollCallAnswer best, List<RollCallAnswer> answers) {
    Voters voters = MemberStatusPoll.forGate(best).voters();
    List<MemberReport> reports = answers.stream().map(MemberStatusPoll::forGate).toList();
    boolean loneVoterStarts =
        voters.all().size() == 1 && reports.stream().noneMatch(MemberReport::leads);
    return reports.stream().anyMatch(MemberReport::overridden)
        || !(loneVoterStarts || voters.mayHaveForgotten(reports));
  }

  private static LogPosition log(RollCallAnswer answer) {
    return new LogPosition(answer.getLastTerm(), answer.getLastIndex());
  }
}
