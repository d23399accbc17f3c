package dev.hitless.controller.server.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import dev.hitless.controller.server.warmup.WarmUpAgent;
import dev.hitless.trust.Authority;
import dev.hitless.trust.Identity;
import dev.hitless.trust.SerialNumber;
import dev.hitless.wire.api.GetAuditRequest;
import dev.hitless.wire.api.OperatorGrpc;
import dev.hitless.wire.api.PingRequest;
import dev.hitless.wire.api.Pong;
import dev.hitless.wire.peer.PeerQueriesGrpc;
import io.grpc.ManagedChannel;
import io.grpc.Status;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class CertificateRevocationTest {
  private static final String REVOKED = "/v1/revoked-certificates";

  private TestCluster cluster;

  @BeforeAll
  void start(@TempDir Path folder) throws Exception {
    cluster = new TestCluster(folder, "c1", "c2", "c3");
  }

  @AfterAll
  void stop() {
    cluster.close();
  }

  @Test
  void anAgentsStreamsEndOnEveryControllerAndOnlyANewCertificateOpensOthers() {
    String serial = serialOf("leaf-2");
    IntStream.range(0, 3).forEach(at -> awaitCertificateOfLeaf2(at, serial));

    revoke(serial).ok();

    IntStream.range(0, 3).forEach(at -> awaitCertificateOfLeaf2(at, ""));
    ManagedChannel again = cluster.dial(cluster.listening(2).agents(), Identity.agent("leaf-2"));
    assertThat(WarmUpAgent.play("leaf-2", again))
        .succeedsWithin(TestCluster.PATIENCE)
        .extracting(Status::getCode)
        .isEqualTo(Status.Code.UNAVAILABLE);
    assertThat(cluster.api(1).get(REVOKED).text()).contains(serial);

    Authority.in(cluster.certificates()).issueAgents(List.of("leaf-2"));
    IntStream.range(0, 3).forEach(at -> awaitCertificateOfLeaf2(at, serialOf("leaf-2")));
  }

  @Test
  void aPingSaysWhichOfTheGivenCertificatesAreRevoked() {
    revoke("0f1").ok();
    var operator = OperatorGrpc.newBlockingStub(cluster.grpc(0, "none"));

    Pong pong =
        operator.ping(PingRequest.newBuilder().addCertificates("f1").addCertificates("f2").build());

    assertThat(pong.getRevokedCertificatesList()).containsExactly("f1");
    var nonsense = PingRequest.newBuilder().addCertificates("xyz").build();
    assertThat(catchThrowable(() -> operator.ping(nonsense))).hasMessageContaining("hexadecimal");
    cluster.api(0).send("DELETE", REVOKED + "/f1", "").ok();
  }

  @Test
  void aControllersOpenConnectionEndsTooUntilItsCertificateIsReinstated() {
    Authority.in(cluster.certificates()).issueController("gone", List.of());
    ManagedChannel channel =
        cluster.dial(cluster.listening(0).peers(), Identity.controller("gone"));
    var peer = PeerQueriesGrpc.newBlockingStub(channel);
    var request = GetAuditRequest.newBuilder().setLimit(1).build();
    Supplier<Status.Code> outcome =
        () -> Status.fromThrowable(catchThrowable(() -> peer.getAudit(request))).getCode();
    // It is no member, so it gets an answer and no more.
    assertThat(outcome.get()).isEqualTo(Status.Code.PERMISSION_DENIED);

    revoke(serialOf("gone")).ok();

    assertThat(outcome.get()).isNotEqualTo(Status.Code.PERMISSION_DENIED);
    cluster.api(0).send("DELETE", REVOKED + "/" + serialOf("gone"), "").ok();
    await().atMost(TestCluster.PATIENCE).until(outcome::get, Status.Code.PERMISSION_DENIED::equals);
  }

  @Test
  void aControllerDoesNotCutItselfOff() {
    String request = "{'id': '" + serialOf("c1") + "'}";

    assertThat(cluster.api(0).sendOnce("POST", REVOKED, request).problem(503, "UNKNOWN"))
        .contains("cut itself off", "Ask another controller");
    assertThat(cluster.api(0).get(REVOKED).text()).doesNotContain(serialOf("c1"));
  }

  @Test
  void aRevocationThatIsRepeatedAfterAReinstatementGetsItsFirstAnswer(@TempDir Path folder)
      throws Exception {
    try (var own = new TestCluster(folder, "c1", "c2", "c3")) {
      String serial = SerialNumber.read(own.certificates().resolve("c3.pem")).toString();
      String request = "{'id': '" + serial + "'}";
      Rest once = own.api(0).under("revoke-c3");
      var first = once.send("POST", REVOKED, request).ok();
      own.api(0).send("DELETE", REVOKED + "/" + serial, "").ok();
      assertThat(own.api(1).get(REVOKED).ok().toString()).doesNotContain(serial);

      assertThat(once.send("POST", REVOKED, request).ok()).isEqualTo(first);
      assertThat(own.api(0).get(REVOKED).ok().toString()).doesNotContain(serial);
    }
  }

  private Rest.Reply revoke(String serial) {
    return cluster.api(0).send("POST", REVOKED, "{'id': '" + serial + "'}");
  }

  private String serialOf(String name) {
    return SerialNumber.read(cluster.certificates().resolve(name + ".pem")).toString();
  }

  private void awaitCertificateOfLeaf2(int at, String serial) {
    await()
        .atMost(TestCluster.PATIENCE)
        .until(
            () -> cluster.api(at).get("/v1/switches/leaf-2").ok().path("certificate").asText(),
            serial::equals);
  }
}
