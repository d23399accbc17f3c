package dev.hitless.controller.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.knownbug.KnownBug;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Open bugs by which a token for mallory's tenants harms the tenant bank, or everybody. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Timeout(value = 5, unit = TimeUnit.MINUTES)
class KnownHostileTenantBugsTest {
  private TestCluster cluster;
  private Rest admin;
  private Rest mallory;

  @BeforeAll
  void start(@TempDir Path folder) throws Exception {
    cluster = new TestCluster(folder, "c1");
    admin = cluster.api(0);
    mallory = admin.as(cluster.issueToken("mallory", "OPERATOR", "mallory-*"));
  }

  @AfterAll
  void stop() {
    cluster.close();
  }

  @Test
  void oneTokenCannotTakeAllOfASwitchsTable() {
    // Refusing this is what would be right.
    mallory.commit("mallory-3", denies(5));

    Rest.Reply deny = admin.commit("bank", denies(1));

    KnownBug.shows("K6", "TABLE_FULL", deny::ok);
  }

  @Test
  void oneTokenCannotGrowTheLedgerWithoutBound() {
    int tenants = 150;
    String large = "{'wait': 'COMMITTED', 'source': '%s'}".formatted("x".repeat(1_000_000));
    mallory.commit("mallory-first", large).ok();

    long stored =
        IntStream.range(1, tenants)
            .takeWhile(number -> mallory.commit("mallory-x" + number, large).status() == 200)
            .count();

    KnownBug.shows(
        "K6",
        "megabytes stored",
        () -> assertThat(1 + stored).as("megabytes stored under new names").isLessThan(tenants));
  }

  /** On leaf-2, which has room for five. */
  private static String denies(int count) {
    return IntStream.rangeClosed(1, count)
        .mapToObj("{'switch': 'leaf-2', 'priority': %d, 'action': {'drop': true}}"::formatted)
        .collect(Collectors.joining(", ", "{'put': {'rules': [", "]}}"));
  }
}
