package dev.hitless.lab.deploy;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.lab.layout.Geography;
import dev.hitless.lab.layout.Layout;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class WitnessServersTest {
  @Test
  void aHostsServerTakesThePortAfterItsSwitchesAndItsHub() {
    var layout =
        new Layout(
            List.of(),
            List.of(new Layout.HubSite("hub-1", "east", "a", 7102)),
            List.of(
                new Layout.SwitchGroup(1, "a", 7100, List.of("s1"), "east"),
                new Layout.SwitchGroup(2, "b", 7100, List.of("s2"), "east")),
            "builtin",
            1,
            Map.of(),
            Geography.ONE_SITE);

    assertThat(WitnessServers.portsOf(layout)).isEqualTo(Map.of("a", 7103, "b", 7102));
  }
}
