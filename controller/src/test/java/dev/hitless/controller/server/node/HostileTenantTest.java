package dev.hitless.controller.server.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What a token for mallory's tenants can't do to the others. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Timeout(value = 5, unit = TimeUnit.MINUTES)
class HostileTenantTest {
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
  void aRefusalNamesAnAttachmentsHolderOnlyToThoseWhoMayReadIt() {
    admin.commit("bank", "{'put': %s}".formatted(host(10))).ok();
    String dryRun = "{'validateOnly': true, 'put': %s}".formatted(host(10));
    String claim = "{'requestId': 'claim', 'put': %s}".formatted(host(10));
    String recorded = "/v1/tenants/mallory-1/commits/claim";

    assertThat(admin.commit("mallory-1", claim).problem(409, "CONFLICT")).contains("tenant bank.");

    assertThat(mallory.commit("mallory-1", dryRun).problem(409, "CONFLICT"))
        .contains("belongs to another tenant.")
        .doesNotContain("bank");
    assertThat(mallory.commit("mallory-1", claim).problem(409, "CONFLICT")).doesNotContain("bank");
    assertThat(mallory.get(recorded).problem(409, "CONFLICT")).doesNotContain("bank");
    assertThat(mallory.send("POST", recorded + "/cancel", "{}").ok().toString())
        .contains("another tenant")
        .doesNotContain("bank");
  }

  @Test
  void aCommitThatWaitsForAnAttachmentDoesNotNameItsHolder() {
    admin.commit("vault", "{'put': %s}".formatted(host(12))).ok();
    // A refusal is held back behind a commit that waits, and that changes the same attachments.
    String stuck =
        "{'requestId': 'stuck', 'put': {'attachments': [{'switch': 'leaf-1', 'port': 2, 'vlan': 12},"
            + " {'switch': 'dead', 'port': 2, 'vlan': 12}]}}";
    var first =
        CompletableFuture.supplyAsync(
            () -> mallory.commit("mallory-q", stuck), Thread::startVirtualThread);
    await().atMost(TestCluster.PATIENCE).until(() -> queueOf(admin).contains("HELD_BACK"));
    String claim = "{'timed': true, 'put': %s}".formatted(host(12));
    var second =
        CompletableFuture.supplyAsync(
            () -> mallory.commit("mallory-q", claim), Thread::startVirtualThread);
    await().atMost(TestCluster.PATIENCE).until(() -> queueOf(admin).contains("vault"));

    assertThat(queueOf(mallory)).contains("another tenant").doesNotContain("vault");
    mallory.send("POST", "/v1/tenants/mallory-q/commits/stuck/cancel", "{}").ok();
    first.join();
    assertThat(second.join().text()).contains("heldFor").doesNotContain("vault");
  }

  @Test
  void anAttachmentThatARollbackMayNeedCannotBeTaken() {
    admin.commit("shop", "{'put': %s}".formatted(host(11))).ok();
    String drop = "{'delete': %s, 'confirmWithinMs': 3600000, 'wait': 'COLLECTED'}";
    admin.commit("shop", drop.formatted(host(11))).ok();

    Rest.Reply claim = mallory.commit("mallory-2", "{'put': %s}".formatted(host(11)));

    assertThat(claim.problem(409, "CONFLICT"))
        .contains("kept for a rollback")
        .doesNotContain("shop");
  }

  @Test
  void oneTokenCannotTakeAllOfASwitchsTable() {
    mallory.commit("mallory-3", denies(5)).problem(422, "QUOTA");
    mallory.commit("mallory-3", denies(3)).ok();
    mallory.commit("mallory-4", denies(1)).problem(422, "QUOTA");

    admin.commit("bank", denies(1)).ok();
    admin.as(cluster.issueToken("root", "ADMIN")).commit("mallory-3", denies(4)).ok();
  }

  @Test
  void oneTokenCannotCreateTenantsWithoutBound() {
    Rest eve = admin.as(cluster.issueToken("eve", "OPERATOR", "eve-*"));
    String empty = "{'wait': 'COMMITTED'}";
    IntStream.range(0, 100).forEach(number -> eve.commit("eve-" + number, empty).ok());

    assertThat(eve.commit("eve-100", empty).problem(422, "QUOTA")).contains("--max-token-tenants");
    eve.commit("eve-0", empty).ok();
    admin.commit("eve-100", empty).ok();
    eve.commit("eve-100", empty).ok();

    String delete = "{'deleteTenant': true, 'wait': 'COMMITTED'}";
    eve.commit("eve-0", delete).ok();
    eve.commit("eve-1", delete).ok();
    assertThat(eve.get("/v1/tenants").ok().get("tenants")).hasSize(99);
    eve.commit("eve-101", empty).ok();
    eve.commit("eve-102", empty).problem(422, "QUOTA");
    eve.commit("eve-0", "{'put': " + host(4000) + "}").problem(422, "QUOTA");
    eve.commit("eve-2", "{'deleteTenant': true, 'replace': true}").problem(400, "INVALID");
  }

  /** On leaf-2, which has room for five. */
  private static String denies(int count) {
    return IntStream.rangeClosed(1, count)
        .mapToObj("{'switch': 'leaf-2', 'priority': %d, 'action': {'drop': true}}"::formatted)
        .collect(Collectors.joining(", ", "{'put': {'rules': [", "]}}"));
  }

  private static String queueOf(Rest reader) {
    return reader.get("/v1/queue").ok().toString();
  }

  private static String host(int vlan) {
    return "{'attachments': [{'switch': 'leaf-1', 'port': 1, 'vlan': %d}]}".formatted(vlan);
  }
}
