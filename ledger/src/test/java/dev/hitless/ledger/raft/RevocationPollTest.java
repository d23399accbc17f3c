package dev.hitless.ledger.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.trust.SerialNumber;
import dev.hitless.wire.replication.MemberAddress;
import dev.hitless.wire.replication.RollCallAnswer;
import dev.hitless.wire.replication.RollCallAnswer.GatePhase;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RevocationPollTest {
  private static final long TERM = 7;

  @Test
  void whatAnyVoterHasRevokedCounts() {
    assertThat(
            revoked(
                leader().addRevokedCertificates("f1"),
                voter("b"),
                voter("c"),
                voter("d").setTerm(TERM - 1).addRevokedCertificates("f2")))
        .contains(Set.of(SerialNumber.parse("f1"), SerialNumber.parse("f2")));
  }

  @Test
  void aLeaderWithoutAMajorityInItsTermProvesNothing() {
    assertThat(revoked(leader(), voter("b"))).isEmpty();
    assertThat(revoked(leader(), voter("b"), voter("c").setTerm(TERM + 1))).isEmpty();
    assertThat(revoked(leader(), voter("b"), voter("c").setPhase(GatePhase.SHUT))).isEmpty();
    assertThat(revoked(leader().setTerm(TERM - 1), voter("b"), voter("c"), voter("d"))).isEmpty();
  }

  @Test
  void neitherDoesAMajorityWithoutALeaderThatHasCaughtUp() {
    assertThat(revoked(voter("a").setServing(true), voter("b"), voter("c"))).isEmpty();
    assertThat(revoked(leader().setServing(false), voter("b"), voter("c"))).isEmpty();
  }

  private static Optional<Set<SerialNumber>> revoked(RollCallAnswer.Builder... answers) {
    return RevocationPoll.revokedBy(
        Stream.of(answers).map(RollCallAnswer.Builder::build).toList(), TERM);
  }

  private static RollCallAnswer.Builder leader() {
    return voter("a").setLeads(true).setServing(true);
  }

  private static RollCallAnswer.Builder voter(String name) {
    var answer = RollCallAnswer.newBuilder().setName(name).setPhase(GatePhase.OPEN).setTerm(TERM);
    Stream.of("a", "b", "c", "d", "e")
        .forEach(each -> answer.addVoters(MemberAddress.newBuilder().setName(each)));
    return answer;
  }
}
