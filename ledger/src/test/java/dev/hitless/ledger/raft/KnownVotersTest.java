package dev.hitless.ledger.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.wire.replication.MemberAddress;
import dev.hitless.wire.replication.RollCallAnswer;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The logs know the voters a, b and c. The settings also name d and e, which are silent. */
class KnownVotersTest {
  private final KnownVoters voters =
      new KnownVoters(
          Stream.of("a", "b", "c", "d", "e").map(name -> new Member(name, "", "")).toList(),
          List.of());

  @Test
  void aLeaderThatMayBeDeposedEndsNoDoubt() {
    var woken = answer("c", 2).setPhase(RollCallAnswer.GatePhase.OPEN).setLeads(true);

    voters.correct(List.of(answer("a", 1).build(), answer("b", 1).build(), woken.build()));

    assertThat(voters.doubted()).extracting(MemberAddress::getName).containsExactly("d", "e");
  }

  @Test
  void aMajorityThatHasForgottenNothingDoubtsNobody() {
    var running = answer("b", 2).setPhase(RollCallAnswer.GatePhase.OPEN);

    voters.correct(List.of(answer("a", 2).setIntact(true).build(), running.build()));

    assertThat(voters.doubted()).isEmpty();
  }

  @Test
  void oneMemberCannotTalkAVoterWithoutAProofOutOfTheOthers() {
    var thief =
        answer("b", 9).setPhase(RollCallAnswer.GatePhase.OPEN).setOverridden(true).clearVoters();
    thief.addVotersBuilder().setName("b");

    voters.correct(List.of(answer("a", 1).build(), thief.setLeads(true).build()));

    assertThat(voters.doubted()).extracting(MemberAddress::getName).containsExactly("c");
  }

  @Test
  void oneThatIsNoMemberForcesNoStart() {
    var replaced = answer("d", 1).setOverridden(true);

    assertThat(voters.correct(List.of(answer("a", 2).setIntact(true).build(), replaced.build())))
        .noneMatch(RollCallAnswer::getOverridden);
  }

  /** With b's disk, a may have made d a voter in place of c, and have been put back since. */
  @Test
  void aSilentListenerIsAwaitedUnlessItsPromotionWouldTakeTwoMachinesThatHaveForgotten() {
    RollCallAnswer empty = answer("b", 0).setLastIndex(-1).build();

    voters.correct(List.of(sureOfListenerD("a"), empty, sureOfListenerD("c")));
    assertThat(voters.doubted()).extracting(MemberAddress::getName).containsExactly("d");

    voters.correct(List.of(sureOfListenerD("a"), sureOfListenerD("b"), sureOfListenerD("c")));
    assertThat(voters.doubted()).isEmpty();
  }

  private static RollCallAnswer sureOfListenerD(String name) {
    var answer = answer(name, 2).setLastIndex(9).putRemovedAt("e", 5);
    answer.addListenersBuilder().setName("d");
    answer.getRecalledBuilder().setIsLatest(true).setTerm(2).setIndex(5);
    return answer.build();
  }

  private static RollCallAnswer.Builder answer(String name, long term) {
    var answer = RollCallAnswer.newBuilder().setName(name).setLastTerm(term);
    List.of("a", "b", "c").forEach(voter -> answer.addVotersBuilder().setName(voter));
    return answer;
  }
}
