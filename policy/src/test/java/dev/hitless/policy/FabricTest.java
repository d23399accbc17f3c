package dev.hitless.policy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** An edited fabric shares much with the last, and must yet be what its links say. */
class FabricTest {
  private static final List<SwitchId> IDS =
      IntStream.range(0, 9).mapToObj(n -> new SwitchId("s" + n)).toList();

  private final Random random = new Random(1);

  @Test
  void afterAnyEditsItsNumbersAndPiecesAreThoseOfItsLinks() {
    Fabric before = Fabric.EMPTY;
    for (int round = 0; round < 3_000; round++) {
      Fabric.Builder builder = before.toBuilder();
      for (int edits = random.nextInt(6); edits > 0; edits--) {
        edit(builder);
      }
      Fabric after = builder.build();

      assertNumbered(before);
      assertNumbered(after);
      assertPieces(after);
      assertDiffering(before, after);
      before = after;
    }
  }

  @Test
  void anEditSharesTheSwitchesThatItLeavesAlone() {
    var builder = new Fabric.Builder();
    IDS.forEach(id -> builder.add(id, 1, false));
    Fabric before = builder.link(new Port(IDS.get(0), 1), new Port(IDS.get(1), 1), false).build();

    Fabric after = before.toBuilder().put(IDS.get(1), 1, true, DatapathId.NONE).build();

    assertThat(after.switches().getFirst()).isSameAs(before.switches().getFirst());
    assertThat(after.adjacency().peersAt(1)).isSameAs(before.adjacency().peersAt(1));
  }

  private void edit(Fabric.Builder builder) {
    try {
      switch (random.nextInt(10)) {
        case 0 -> builder.remove(anyPort().switchId());
        case 1, 2 -> builder.unlink(anyPort());
        case 3, 4, 5 ->
            builder.put(anyPort().switchId(), 1, random.nextInt(6) == 0, DatapathId.NONE);
        default -> {
          Port one = anyPort();
          Port other = anyPort();
          if (!one.equals(other)) {
            builder.unlink(one).unlink(other).link(one, other, random.nextInt(6) == 0);
          }
        }
      }
    } catch (InvalidPolicyException absent) {
      assertThat(absent).hasMessageContaining("is not in the fabric");
    }
  }

  private Port anyPort() {
    return new Port(IDS.get(random.nextInt(IDS.size())), 1 + random.nextInt(3));
  }

  private static void assertNumbered(Fabric fabric) {
    List<SwitchId> ids = fabric.switches().stream().map(Fabric.Switch::id).toList();
    assertThat(ids).isSorted().doesNotHaveDuplicates();
    for (Fabric.Switch each : fabric.switches()) {
      int place = fabric.adjacency().placeOf(each.id());
      assertThat(ids.get(place)).isEqualTo(each.id());
      assertThat(IntStream.of(fabric.adjacency().peersAt(place)).mapToObj(ids::get).toList())
          .isEqualTo(each.links().values().stream().map(link -> link.peer().switchId()).toList());
      assertThat(fabric.adjacency().hasDrainingLinkAt(place))
          .isEqualTo(each.links().values().stream().anyMatch(Fabric.LinkEnd::draining));
    }
  }

  private static void assertPieces(Fabric fabric) {
    BiPredicate<Fabric.Switch, Fabric.LinkEnd> stays =
        (from, link) ->
            !from.draining()
                && !link.draining()
                && !fabric.require(link.peer().switchId()).draining();
    for (Fabric.Switch each : fabric.switches()) {
      SwitchId id = each.id();
      assertThat(IDS.stream().filter(other -> fabric.joins(id, other)))
          .hasSameElementsAs(reached(fabric, id, (_, _) -> true));
      Set<SwitchId> piece = reached(fabric, id, stays);
      assertThat(fabric.undrainedPieces().switchesWith(id)).hasSameElementsAs(piece);
      assertThat(fabric.undrainedPieces().bordersOnDraining(id))
          .isEqualTo(
              fabric.findAll(piece).stream()
                  .anyMatch(
                      on -> on.links().values().stream().anyMatch(link -> !stays.test(on, link))));
    }
  }

  private static void assertDiffering(Fabric before, Fabric after) {
    assertThat(after.differingFrom(before))
        .isEqualTo(IDS.stream().filter(id -> !before.find(id).equals(after.find(id))).toList());
  }

  private static Set<SwitchId> reached(
      Fabric fabric, SwitchId from, BiPredicate<Fabric.Switch, Fabric.LinkEnd> counts) {
    var reached = new HashSet<>(Set.of(from));
    for (int step = 0; step < IDS.size(); step++) {
      for (Fabric.Switch on : fabric.findAll(reached)) {
        on.links().values().stream()
            .filter(link -> counts.test(on, link))
            .forEach(link -> reached.add(link.peer().switchId()));
      }
    }
    return reached;
  }
}
