package dev.hitless.policy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class TowardsTest {
  private static final SwitchId FIRST = new SwitchId("leaf-0");
  private static final SwitchId ITS_TWIN = new SwitchId("leaf-2");
  private static final SwitchId OTHER_POD = new SwitchId("leaf-1");

  /** Even leaves hang on one spine, and odd ones on another. */
  private static Fabric pods(int leaves) {
    var fabric =
        new Fabric.Builder()
            .add(new SwitchId("spine-0"), 9, false)
            .add(new SwitchId("spine-1"), 9, false);
    for (int leaf = 0; leaf < leaves; leaf++) {
      var id = new SwitchId("leaf-" + leaf);
      fabric
          .add(id, 9, false)
          .link(new Port(id, 49), new Port(new SwitchId("spine-" + leaf % 2), leaf + 1), false);
    }
    return fabric.build().labelled(SwitchLabels.NONE);
  }

  private static Rule towards(SwitchId target, Match match) {
    return new Rule(1, match, new Action.Towards(target, 7));
  }

  @Test
  void theLedgerKeepsTheNameAndASwitchGetsOnlyTheLabel() {
    var rule =
        new Rule(
            1,
            Match.ALL,
            new Action.Towards(new SwitchId("a".repeat(63)), SwitchLabels.HIGHEST, 63));
    Slice stored = Slice.fromBytes(ByteBuffer.wrap(Slice.of(rule).toBytes())).requireWellFormed();

    assertThat(stored).containsExactly(rule);
    assertThat(stored.sendsTo(_ -> true)).isFalse();
    assertThat(stored.asFlows().isWide()).isFalse();
    assertThat(stored.asFlows())
        .containsExactly(new Rule(1, Match.ALL, new Action.ToLabel(SwitchLabels.HIGHEST, 63)));
  }

  @Test
  void twoTargetsAreAmbiguousEvenBeforeTheyHaveRoutes() {
    var fromAPort =
        new Match(1, Prefix.ANY, Prefix.ANY, Match.ANY, Match.ANY, Match.ANY, Match.ANY);
    Change change =
        new Change.Builder()
            .put(FIRST, towards(ITS_TWIN, Match.ALL))
            .put(FIRST, towards(OTHER_POD, fromAPort))
            .build(false);

    assertThatThrownBy(() -> Validation.check(pods(300), Policy.NONE, change))
        .hasMessageContaining("ambiguous");
  }

  @Test
  void inALargeFabricATargetBringsOnlyItsPodWithIt() {
    Fabric fabric = pods(300);
    SwitchLabels labels = fabric.labels().targeting(List.of(FIRST), fabric);

    assertThat(Stream.of(FIRST, ITS_TWIN, OTHER_POD).filter(labels::isTarget))
        .containsExactly(FIRST, ITS_TWIN);
    assertThat(labels.targets().length() - labels.targets().nextSetBit(0)).isEqualTo(150);
  }

  @Test
  void aSwitchThatLeavesKeepsItsLabelFromOthers() {
    Fabric before = pods(4);
    var added = new SwitchId("new");
    Fabric after =
        before.toBuilder().remove(FIRST).build().toBuilder()
            .add(added, 9, false)
            .add(FIRST, 9, false)
            .build();

    assertThat(after.labels().of(FIRST)).isEqualTo(before.labels().of(FIRST));
    assertThat(after.labels().of(added)).isEqualTo(7);
  }
}
