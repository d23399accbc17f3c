package dev.hitless.controller.server.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.hitless.controller.server.warmup.InProcessCluster;
import dev.hitless.knownbug.KnownBug;
import dev.hitless.network.compile.Compiler;
import dev.hitless.network.source.NetworkReader;
import dev.hitless.policy.Change;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.Policy;
import dev.hitless.policy.SwitchId;
import dev.hitless.protocol.FormatLevel;
import dev.hitless.protocol.PolicyWriter;
import dev.hitless.trust.AdminToken;
import dev.hitless.wire.api.CommitRequest;
import dev.hitless.wire.api.OperatorGrpc;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A controller finds the tenants whose replies an earlier release left untracked. */
class OutdatedPolicyTest {
  private static final String FILE =
      """
      tenant: %s
      endpoints:
        a: {switch: leaf-1, port: 1, vlan: %d, address: 10.0.0.1, mac: "02:00:00:00:00:01"}
        b: {switch: leaf-1, port: 2, vlan: %<d, address: 10.0.0.2, mac: "02:00:00:00:00:02"}
      rules:
      - allow: {from: a, to: b, protocol: tcp, ports: 8443, replies: %s}
      """;

  @Test
  void theyAreNamedByAnAlarmAndListedUntilTheyAreCompiledAgain(@TempDir Path folder)
      throws Exception {
    List<ControllerSettings> settings = InProcessCluster.in(folder, List.of("c1"));
    Path note =
        settings
            .getFirst()
            .dataDirectory()
            .resolve("policies-checked-at-level-" + FormatLevel.SUPPORTED);
    try (var cluster = new TestCluster(settings, _ -> {})) {
      await().atMost(TestCluster.PATIENCE).until(() -> Files.exists(note));
      commitWithoutTracking(cluster, "bank", FILE.formatted("bank", 10, "true"));
      commitWithoutTracking(cluster, "shop", FILE.formatted("shop", 11, "stateless"));
      Files.delete(note);
      cluster.restart(0);
      Rest admin = cluster.api(0);

      await().atMost(TestCluster.PATIENCE).until(() -> alarms(admin).contains("such as bank."));
      assertThat(alarms(admin.as(cluster.issueToken("other", "OPERATOR", "shop"))))
          .doesNotContain("bank");
      await()
          .atMost(TestCluster.PATIENCE)
          .untilAsserted(
              () ->
                  assertThat(admin.get("/v1/tenants?outdated=true").ok().findValuesAsText("tenant"))
                      .containsExactly("bank"));

      admin.commit("bank", "{'recompile': true, 'timeoutMs': 60000}").ok();

      await().atMost(TestCluster.PATIENCE).until(() -> Files.exists(note));
      assertThat(alarms(admin)).doesNotContain("bank");

      admin.commit("bank", "{'rollbackTo': 1, 'timeoutMs': 60000}").ok();
      assertThat(admin.get("/v1/tenants?outdated=true").ok().findValuesAsText("tenant")).isEmpty();

      admin.commit("bank", "{'rollbackTo': 1, 'overwrite': true, 'timeoutMs': 60000}").ok();

      assertThat(admin.get("/v1/tenants?outdated=true").ok().findValuesAsText("tenant"))
          .containsExactly("bank");
      await().atMost(TestCluster.PATIENCE).until(() -> alarms(admin).contains("such as bank."));
    }
  }

  @Test
  void anAutomaticRollbackIsFoundTooAndStillAfterARestart(@TempDir Path folder) throws Exception {
    List<ControllerSettings> settings = InProcessCluster.in(folder, List.of("c1"));
    Path note =
        settings
            .getFirst()
            .dataDirectory()
            .resolve("policies-checked-at-level-" + FormatLevel.SUPPORTED);
    try (var cluster = new TestCluster(settings, _ -> {})) {
      await().atMost(TestCluster.PATIENCE).until(() -> Files.exists(note));
      commitWithoutTracking(cluster, "bank", FILE.formatted("bank", 10, "true"));

      cluster
          .api(0)
          .commit("bank", "{'recompile': true, 'confirmWithinMs': 1, 'timeoutMs': 60000}")
          .ok();

      await()
          .atMost(TestCluster.PATIENCE)
          .until(() -> alarms(cluster.api(0)).contains("such as bank."));
      cluster.restart(0);
      await()
          .atMost(TestCluster.PATIENCE)
          .until(() -> alarms(cluster.api(0)).contains("such as bank."));
    }
  }

  @Test
  void theAutomaticRollbackOfAnotherChangeLeavesTheRepliesTracked(@TempDir Path folder)
      throws Exception {
    try (var cluster = new TestCluster(folder, "c1")) {
      String file = FILE.formatted("bank", 10, "true");
      commitWithoutTracking(cluster, "bank", file);
      var change =
          CommitRequest.newBuilder()
              .setTenant("bank")
              .setNetwork(file.replace("8443", "8444"))
              .setConfirmWithinMs(1)
              .setTimeoutMs(60_000);
      var operator =
          OperatorGrpc.newBlockingStub(cluster.grpc(0, AdminToken.read(cluster.certificates())));
      assertThat(operator.commit(change.build()).getVersion()).isEqualTo(2);
      Rest admin = cluster.api(0);
      await()
          .atMost(TestCluster.PATIENCE)
          .until(() -> admin.get("/v1/tenants/bank").ok().get("version").asInt() == 3);

      List<String> outdated =
          admin.get("/v1/tenants?outdated=true").ok().findValuesAsText("tenant");

      KnownBug.shows("11-N10", "bank", () -> assertThat(outdated).isEmpty());
    }
  }

  @Test
  void justAfterARaiseNoAnswerComesFromTheSearchOfTheLevelBefore(@TempDir Path folder)
      throws Exception {
    List<ControllerSettings> settings = InProcessCluster.in(folder, List.of("c1"));
    Path note =
        settings
            .getFirst()
            .dataDirectory()
            .resolve("policies-checked-at-level-" + FormatLevel.LOWEST);
    try (var cluster =
        new TestCluster(settings, node -> TestCluster.foundAt(FormatLevel.LOWEST, node))) {
      await().atMost(TestCluster.PATIENCE).until(() -> Files.exists(note));
      commitWithoutTracking(cluster, "bank", FILE.formatted("bank", 10, "true"));
      Rest admin = cluster.api(0);
      admin.send("POST", "/v1/switches/dead/evict", "{}").ok();
      await()
          .atMost(TestCluster.PATIENCE)
          .untilAsserted(() -> admin.send("POST", "/v1/cluster/raise-level", "{}").ok());

      assertThat(admin.get("/v1/tenants?outdated=true").ok().findValuesAsText("tenant"))
          .containsExactly("bank");
    }
  }

  private static String alarms(Rest reader) {
    return reader.get("/v1/cluster").ok().path("alarms").toString();
  }

  private static void commitWithoutTracking(TestCluster cluster, String tenant, String file)
      throws Exception {
    Fabric fabric = new Fabric.Builder().add(new SwitchId("leaf-1"), 100, false).build();
    Change rules =
        Compiler.compile(NetworkReader.read("old", file).withoutTracking(), fabric, Policy.NONE);
    var request =
        CommitRequest.newBuilder()
            .setTenant(tenant)
            .setPut(PolicyWriter.difference(rules).getPut())
            .setSource(file)
            .setTimeoutMs(60_000);
    var operator =
        OperatorGrpc.newBlockingStub(cluster.grpc(0, AdminToken.read(cluster.certificates())));

    assertThat(operator.commit(request.build()).getWarningsList()).isEmpty();
  }
}
