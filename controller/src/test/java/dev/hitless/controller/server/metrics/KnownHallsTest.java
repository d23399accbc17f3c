package dev.hitless.controller.server.metrics;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.policy.Fabric;
import dev.hitless.policy.SwitchId;
import java.util.List;
import org.junit.jupiter.api.Test;

class KnownHallsTest {
  private static final SwitchId LEAF = new SwitchId("leaf");

  private final KnownHalls halls = new KnownHalls();
  private final Fabric without = new Fabric.Builder().add(LEAF, 100, false).build();
  private final Fabric with = without.toBuilder().setHall(LEAF, "east").build();

  @Test
  void aHallOutlastsItsHubsButNotItsSwitches() {
    assertThat(halls.among(with, List.of("east"))).containsExactly("east");
    assertThat(halls.among(with, List.of())).containsExactly("east");

    assertThat(halls.among(without, List.of("east"))).isEmpty();
    assertThat(halls.among(without, List.of())).isEmpty();
  }
}
