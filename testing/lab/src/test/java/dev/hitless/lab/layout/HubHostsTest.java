package dev.hitless.lab.layout;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.lab.JsonFiles;
import dev.hitless.lab.workload.Workload;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HubHostsTest {
  @TempDir Path folder;

  @Test
  void hubsRunBesideTheirHallsSwitchesUnlessTheyHaveHostsOfTheirOwn() {
    assertThat(addresses(List.of())).containsExactly("d:7102", "d:7103", "e:7102", "e:7103");
    assertThat(addresses(List.of("f", "g")))
        .containsExactly("f:7100", "g:7100", "f:7101", "g:7101");
  }

  private List<String> addresses(List<String> hubHosts) {
    var switches = List.of(Map.of("id", "s1", "capacity", 9), Map.of("id", "s2", "capacity", 9));
    JsonFiles.write(folder.resolve("fabric.json"), Map.of("switches", switches));
    Workload workload = Workload.in(folder);
    Halls halls = Halls.of(workload, OptionalInt.of(2), OptionalInt.of(2));
    var hosts = new Shape.Hosts(List.of("a"), List.of("d", "e"), hubHosts, 7100);
    return new Shape(1, "builtin", OptionalInt.of(1), Map.of(), halls)
        .across(hosts, workload.fabric()).hubs().stream().map(Layout.HubSite::address).toList();
  }
}
