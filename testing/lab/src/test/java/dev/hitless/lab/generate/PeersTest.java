package dev.hitless.lab.generate;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.hitless.checker.model.Attachment;
import dev.hitless.checker.model.Policy;
import dev.hitless.checker.model.Walk;
import dev.hitless.checker.model.Walker;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PeersTest {
  @Test
  void everyProbeOfAPeeredTenantCrossesAndThePeerDeliversSome(@TempDir Path folder) {
    Generator.write(Recipe.of(Scenario.PEERS, 0.01, 1).withTenantShare(0.01).lasting(5), folder);
    Generated workload = Generated.read(folder);
    Map<String, Policy> policies = workload.load(new HashMap<>());

    var fates = new ArrayList<Walk.Fate>();
    for (JsonNode probe : workload.probes()) {
      String tenant = probe.path("tenant").asText();
      if (tenant.startsWith("peered-")) {
        Walk first =
            new Walker(workload.fabric(), Objects.requireNonNull(policies.get(tenant)))
                .walk(Generated.entry(probe), Generated.packet(probe), 1);
        Attachment exit = Objects.requireNonNull(first.exit());
        Policy peer = Objects.requireNonNull(policies.get(exit.peer()));
        Attachment entry = peer.placeOfPeer(tenant, exit.switchId(), 1).orElseThrow();
        fates.add(
            new Walker(workload.fabric(), peer).walk(entry, Generated.packet(probe), 1).fate());
      }
    }

    assertThat(fates).hasSize(40).filteredOn(Walk.Fate.DELIVERED::equals).hasSize(24);
  }
}
