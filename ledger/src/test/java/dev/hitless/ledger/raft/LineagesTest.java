package dev.hitless.ledger.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.wire.replication.Lineage;
import java.util.List;
import org.junit.jupiter.api.Test;

class LineagesTest {
  private final Lineages known = new Lineages("a", List.of(of("b", 2)));

  @Test
  void aMemberThatReliesOnItsProofEndsNoOtherLineageUntilItIsThroughTheGate() {
    known.onStated(of("b", 1).toBuilder().setResumes(true).build());
    assertThat(known.all()).containsExactly(of("b", 2), of("b", 1));

    known.onStated(of("b", 1));
    assertThat(known.all()).containsExactly(of("b", 1), ended("b", 2));
  }

  @Test
  void hearsayCountsOnlyForOthersWhoHaveNotSpoken() {
    known.onStated(of("b", 2));

    known.onHearsay(List.of(of("a", 1), of("b", 1), of("c", 1)));

    assertThat(known.all()).containsExactly(of("b", 2), of("c", 1));
  }

  private static Lineage ended(String member, long id) {
    return of(member, id).toBuilder().setEnded(true).build();
  }

  private static Lineage of(String member, long id) {
    return Lineage.newBuilder().setMember(member).setId(id).build();
  }
}
