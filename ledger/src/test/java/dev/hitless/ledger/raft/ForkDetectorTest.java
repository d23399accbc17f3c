package dev.hitless.ledger.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.ledger.gate.Terms;
import dev.hitless.wire.replication.Lineage;
import dev.hitless.wire.replication.MemberAddress;
import dev.hitless.wire.replication.RollCallAnswer;
import org.junit.jupiter.api.Test;

/** d was added at entry 100, and the others have started cold without it. */
class ForkDetectorTest {
  private static final long SKIPPED = 1_000_000;

  private final RollCallAnswer own =
      RollCallAnswer.newBuilder()
          .setName("d")
          .setLastTerm(2)
          .addVoters(MemberAddress.newBuilder().setName("d").setAddedAt(100))
          .build();
  private final RollCallAnswer.Builder other =
      RollCallAnswer.newBuilder().setLastTerm(SKIPPED).setLineage(Lineage.getDefaultInstance());

  @Test
  void itIsLeftOutUnlessItHasBeenRemovedSince() {
    assertThat(ForkDetector.isLeftOut(own, other.build())).isTrue();
    assertThat(ForkDetector.isLeftOut(own, other.putRemovedAt("d", 50).build())).isTrue();
    assertThat(ForkDetector.isLeftOut(own, other.putRemovedAt("d", 150).build())).isFalse();
  }

  @Test
  void aRestoreMayHaveForgottenItsRemoval() {
    other.setLastTerm(Terms.firstOfNextEra(2) + SKIPPED);

    assertThat(ForkDetector.isLeftOut(own, other.build())).isFalse();
  }

  @Test
  void laterRemovalsMayHavePushedItsOwnOut() {
    for (int later = 0; later < 16; later++) {
      other.putRemovedAt("later-" + later, 200 + later);
    }

    assertThat(ForkDetector.isLeftOut(own, other.build())).isFalse();
  }
}
