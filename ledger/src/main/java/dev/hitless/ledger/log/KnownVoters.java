package dev.hitless.ledger.log;

import static java.util.Comparator.comparing;

import dev.hitless.ledger.gate.LogPosition;
import dev.hitless.wire.replication.MemberAddress;
import dev.hitless.wire.replication.RollCallAnswer;
import java.util.Collection;
import java.util.List;

/**
 * Who votes, by the best log that this member has heard of since it started. The gate takes the
 * voters from the best log that answers. When the others fall silent, that is a part of the log,
 * whose list of members may be long out of date. No I/O.
 */
final class KnownVoters {
  private final List<Member> named;
  private RollCallAnswer best = RollCallAnswer.newBuilder().setLastIndex(-2).build();

  /** Takes the members that this one was started with. */
  KnownVoters(List<Member> named) {
    this.named = named;
  }

  /** The answers to one roll call, this member's among them, each with the voters to go by. */
  List<RollCallAnswer> correct(List<RollCallAnswer> answers) {
    RollCallAnswer bestNow = answers.stream().max(comparing(KnownVoters::log)).orElseThrow();
    if (log(bestNow).isAtLeast(log(best))) {
      best = bestNow;
    }
    List<MemberAddress> doubted = silentButMayVote(answers);
    return answers.stream()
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

  /** A lone voter has nobody else to tell it that its disk is old, and its listeners now vote. */
  private List<MemberAddress> silentButMayVote(Collection<RollCallAnswer> answers) {
    boolean lone = best.getVotersCount() == 1 && best.getOutgoingVotersCount() == 0;
    if (!lone || answers.stream().anyMatch(KnownVoters::settlesIt)) {
      return List.of();
    }
    return named.stream()
        .filter(member -> answers.stream().noneMatch(a -> a.getName().equals(member.name())))
        .filter(member -> !best.getVoters(0).getName().equals(member.name()))
        .map(Member::toWire)
        .toList();
  }

  private static boolean settlesIt(RollCallAnswer answer) {
    return answer.getOverridden() || answer.getLeads();
  }

  private static LogPosition log(RollCallAnswer answer) {
    return new LogPosition(answer.getLastTerm(), answer.getLastIndex());
  }
}
