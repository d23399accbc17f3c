package dev.hitless.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The provider's guards on Open vSwitch, judged by real frames. */
class GuardsIT {
  private static final Duration PATIENCE = Duration.ofMinutes(2);
  private static final int DROPPED = 5;

  @Test
  void aGuardOutranksFilesAndOutlastsFailures(@TempDir Path scratch) throws IOException {
    try (var lab =
        new ExampleLab(scratch, " --dataplane " + System.getProperty("guards.dataplane", "ovs"))) {
      apply(lab, "shop", 10);
      browse(lab, "shop", 80).succeeded();
      browse(lab, "shop -6", 80).succeeded();
      assertThat(
              lab.run("guard add worm --protocol tcp,udp --ports 79-81 --expires 7d --timeout 2m")
                  .succeeded())
          .startsWith("worm is in force");
      browse(lab, "shop", 80).exitedWith(DROPPED);
      browse(lab, "shop -6", 80).exitedWith(DROPPED);
      lab.run("trace shop -6 --from office --to web-1 --port 80").exitedWith(DROPPED);
      assertThat(lab.run("trace shop --from office --to web-1 --port 80").exitedWith(DROPPED))
          .contains("Dropped on leaf-4 by the guard worm");

      apply(lab, "later", 11);
      browse(lab, "later", 80).exitedWith(DROPPED);
      browse(lab, "later", 443).succeeded();

      lab.signalAgent("STOP", "leaf-4");
      lab.run("guard add unpaid --everything --tenants later --timeout 1s").exitedWith(6);
      await()
          .atMost(PATIENCE)
          .until(() -> lab.run("guard status unpaid").succeeded().contains("Waiting for leaf-4."));
      lab.signalAgent("CONT", "leaf-4");
      lab.kill("c1");
      lab.fault("{\"do\":\"rebootSwitches\",\"switches\":[\"leaf-4\"],\"forMs\":100}");
      await().atMost(PATIENCE).until(() -> browse(lab, "shop", 443).code() == 0);
      browse(lab, "shop", 80).exitedWith(DROPPED);
      browse(lab, "later", 443).exitedWith(DROPPED);

      lab.run("guard remove worm --timeout 2m").succeeded();
      browse(lab, "shop", 80).succeeded();
      assertThat(lab.run("guard status").succeeded())
          .contains("unpaid")
          .doesNotContain("worm", "Waiting");
    }
  }

  private static void apply(ExampleLab lab, String tenant, int vlan) throws IOException {
    String file =
        ExampleLab.example("shop.yaml")
            .replace("tenant: shop", "tenant: " + tenant)
            .replace("vlan: 10", "vlan: " + vlan);
    file =
        file.replace("address: 10.0.1.1,", "addresses: [10.0.1.1, 2001:db8::1],")
            .replace("address: 10.0.9.0/24,", "addresses: [10.0.9.0/24, 2001:db8::9],");
    lab.run("apply --timeout 2m -f " + lab.write(tenant + ".yaml", file)).succeeded();
  }

  private static Finished browse(ExampleLab lab, String tenant, int port) {
    return lab.run("probe " + tenant + " --from office --to web-1 --port " + port);
  }
}
