package dev.hitless.lab.generate;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.checker.model.Fabric;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ClosTest {
  @Test
  void inSeveralHallsNoPortHasTwoLinksAndEveryPathFollowsLinks() {
    var clos = new Clos(5_000);
    var fabric = new Fabric(Map.of(), clos.links());
    var random = new SplittableRandom(1);

    assertThat(clos.switches()).hasSize(5_000);
    assertThat(
            fabric.links().stream()
                .flatMap(link -> Stream.of(link.a(), link.b()))
                .distinct()
                .count())
        .isEqualTo(2L * fabric.links().size());
    for (Clos.Node from : clos.leaves()) {
      List<Clos.Node> path =
          clos.path(from, Draw.one(clos.leavesInHallOf(from), random), clos.anyLane(from, random));
      for (int hop = 1; hop < path.size(); hop++) {
        Clos.Node near = path.get(hop - 1);
        Clos.Node far = path.get(hop);
        assertThat(fabric.peer(near.id(), Clos.port(near, far)))
            .isEqualTo(new Fabric.Port(far.id(), Clos.port(far, near)));
      }
    }
  }
}
