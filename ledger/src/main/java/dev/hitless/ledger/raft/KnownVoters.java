package dev.hitless.ledger.raft;

import static java.util.Comparator.comparing;

import com.google.common.collect.Sets;
import dev.hitless.ledger.gate.LogPosition;
import dev.hitless.ledger.gate.MemberReport;
import dev.hitless.ledger.gate.StartPhase;
import dev.hitless.ledger.gate.Terms;
import dev.hitless.ledger.gate.Voters;
import dev.hitless.wire.replication.MemberAddress;
import dev.hitless.wire.replication.RecalledVoters;
import dev.hitless.wire.replication.RollCallAnswer;
import java.util.ArrayList;
import java.util.HashSet;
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
  private final List<MemberAddress> addedBefore;
  private RollCallAnswer remembered = RollCallAnswer.newBuilder().setLastIndex(-2).build();
  private List<MemberAddress> doubted = List.of();
  private List<String> namesakes = List.of();
  private boolean mayLackVoters;

  /** Takes the members that this one was started with, and {@link LastingMembers#addedBefore}. */
  KnownVoters(List<Member> named, List<MemberAddress> addedBefore) {
    this.addedBefore = addedBefore;
    this.named = named;
  }

  /** The answers that count, this member's first, each with the voters to go by. */
  List<RollCallAnswer> correct(List<RollCallAnswer> heard) {
    RollCallAnswer bestNow =
        MemberStatusPoll.withoutLoneBackups(heard).stream()
            .max(comparing(KnownVoters::log))
            .orElseThrow();
    RollCallAnswer best = log(bestNow).isAtLeast(log(remembered)) ? bestNow : remembered;
    // A backup names no voters. Its holder gives those that it was started with, and may be
    // emptied.
    if (!Terms.isFirstOfAnEra(best.getLastTerm())) {
      remembered = best;
    }
    List<RollCallAnswer> answers =
        Stream.concat(
                heard.stream().limit(1),
                heard.stream().skip(1).map(each -> forcedIfMember(each, best)))
            .toList();
    doubted =
        silentButMayVote(answers.getFirst(), best, MemberStatusPoll.withoutLoneBackups(answers));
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

  /** Whether, by the last roll call, there may be voters that none of those present knows of. */
  boolean mayLackVoters() {
    return mayLackVoters;
  }

  /** Those that answered the last roll call, but are not the voters of those names. */
  List<String> namesakes() {
    return namesakes;
  }

  /** A voter that has been replaced waits at its gate, and may well be told to force its start. */
  private static RollCallAnswer forcedIfMember(RollCallAnswer answer, RollCallAnswer best) {
    boolean isMember =
        MemberStatusPoll.forGate(best).voters().all().contains(answer.getName())
            || includes(best.getListenersList(), answer.getName());
    return isMember ? answer : answer.toBuilder().clearOverridden().build();
  }

  private static boolean includes(List<MemberAddress> members, String name) {
    return members.stream().anyMatch(each -> each.getName().equals(name));
  }

  /** Then that founder has been removed, and the best log is too old to know it. */
  private static boolean joinsUnderAFoundersName(RollCallAnswer answer, RollCallAnswer best) {
    String name = answer.getName();
    return log(answer).equals(LogPosition.EMPTY)
        && includes(answer.getListenersList(), name)
        && hasRun(best)
        && best.getVotersList().stream()
            .anyMatch(each -> each.getName().equals(name) && each.getAddedAt() == Member.FOUNDING);
  }

  /**
   * Even the best log may be from before they were made voters, whether it has them as listeners,
   * as removed, or not at all. One is enough to hide a commit, if it has replaced a voter.
   */
  private List<MemberAddress> silentButMayVote(
      RollCallAnswer ownAnswer, RollCallAnswer best, List<RollCallAnswer> answers) {
    MemberReport own = MemberStatusPoll.forGate(ownAnswer);
    Voters voters = MemberStatusPoll.forGate(best).voters();
    List<MemberReport> reports = answers.stream().map(MemberStatusPoll::forGate).toList();
    boolean forced =
        own.mayJoinAForcedStart() && reports.stream().anyMatch(MemberReport::overridden);
    // A change of members is on a majority's disks. A leader's word is no proof: it may be deposed.
    boolean forgetful = !forced && voters.mayHaveForgotten(reports);
    mayLackVoters = forgetful && hasRun(best);
    var suspects = new ArrayList<MemberAddress>();
    if (forgetful
        || (!forced
            && voters.all().size() == 1
            && reports.stream().noneMatch(MemberReport::leads))) {
      named.forEach(each -> suspects.add(each.toWire()));
    }
    if (forgetful && log(best).equals(LogPosition.EMPTY)) {
      // One of them may have the only copy of the ledger.
      suspects.addAll(addedBefore);
    }
    if (forgetful) {
      suspects.addAll(best.getListenersList());
      // A voter that missed the change has old settings too.
      answers.stream()
          .filter(answer -> voters.all().contains(answer.getName()))
          .forEach(answer -> suspects.addAll(answer.getStartedWithList()));
      Set<String> unsure = unsureOfTheMembers(best, answers);
      if (!voters.isMajority(unsure)) {
        suspects.removeIf(
            each -> best.containsRemovedAt(each.getName()) && !isListener(best, each));
      }
      // A spare is promoted with no person, so one machine that is put back whole must not hide it.
      if (voters.all().stream()
          .noneMatch(one -> voters.isMajority(Sets.union(unsure, Set.of(one))))) {
        suspects.removeIf(each -> isListener(best, each));
      }
      answers.stream()
          .filter(answer -> isLaterThan(answer.getRecalled(), best))
          .forEach(answer -> suspects.addAll(answer.getRecalled().getVotersList()));
    }
    if (!forced && hasOneWitnessAtMost(own, reports)) {
      named.stream()
          .filter(each -> own.voters().all().contains(each.name()))
          .filter(each -> !hasSeenLeave(ownAnswer, each.name(), best))
          .forEach(each -> suspects.add(each.toWire()));
    }
    Set<String> known = new HashSet<>(voters.all());
    answers.forEach(answer -> known.add(answer.getName()));
    return suspects.stream().filter(each -> known.add(each.getName())).toList();
  }

  /**
   * The voters whose machines don't say that the members are still those of the best log. A
   * majority would have acknowledged a change, and each machine notes a list before that. A lone
   * voter's machine has nobody to bear it out.
   */
  private static Set<String> unsureOfTheMembers(RollCallAnswer best, List<RollCallAnswer> answers) {
    Voters voters = MemberStatusPoll.forGate(best).voters();
    Set<String> unsure = voters.all();
    if (voters.all().size() > 1
        && voters.outgoing().isEmpty()
        && answers.stream().noneMatch(answer -> isLaterThan(answer.getRecalled(), best))) {
      answers.stream()
          .filter(answer -> speaksFor(answer.getRecalled(), best))
          .forEach(answer -> unsure.remove(answer.getName()));
    }
    return unsure;
  }

  private static boolean speaksFor(RecalledVoters recalled, RollCallAnswer best) {
    return hasRun(best) && recalled.getIsLatest() && recalled.getClusterId() == best.getClusterId();
  }

  private static boolean isListener(RollCallAnswer best, MemberAddress member) {
    return includes(best.getListenersList(), member.getName());
  }

  /** An empty or old disk takes its voters from the past, but the machine may know better. */
  private static boolean hasSeenLeave(RollCallAnswer own, String name, RollCallAnswer best) {
    return speaksFor(own.getRecalled(), best)
        && best.containsRemovedAt(name)
        && !includes(own.getRecalled().getVotersList(), name);
  }

  /**
   * A voter without a proof doesn't take one member's word that its other voters are gone. That
   * member may be a thief, and they the only ones who know it.
   */
  private static boolean hasOneWitnessAtMost(MemberReport own, List<MemberReport> reports) {
    return own.phase() == StartPhase.SHUT
        && !own.intact()
        && own.voters().all().contains(own.member())
        && reports.stream().filter(MemberReport::isTrusted).count() < 2;
  }

  private static boolean isLaterThan(RecalledVoters recalled, RollCallAnswer best) {
    return hasRun(best)
        && recalled.getClusterId() == best.getClusterId()
        && !log(best).isAtLeast(positionOf(recalled));
  }

  /** Neither an empty log nor a backup has voters of its own. */
  private static boolean hasRun(RollCallAnswer answer) {
    return !log(answer).equals(LogPosition.EMPTY) && !Terms.isFirstOfAnEra(answer.getLastTerm());
  }

  static LogPosition positionOf(RecalledVoters recalled) {
    return new LogPosition(recalled.getTerm(), recalled.getIndex());
  }

  private static LogPosition log(RollCallAnswer answer) {
    return new LogPosition(answer.getLastTerm(), answer.getLastIndex());
  }
}
