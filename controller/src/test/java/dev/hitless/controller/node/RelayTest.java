package dev.hitless.controller.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.hitless.controller.rehearsal.StandIn;
import dev.hitless.ledger.state.ControllerId;
import dev.hitless.policy.SwitchId;
import dev.hitless.protocol.RelayHeader;
import dev.hitless.trust.Identity;
import dev.hitless.trust.SerialNumber;
import dev.hitless.wire.agent.Relay;
import io.grpc.Channel;
import io.grpc.ClientInterceptors;
import io.grpc.Status;
import io.grpc.stub.MetadataUtils;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A stream that comes to c1 through another controller may do no more than a direct one. */
class RelayTest {
  private static final ControllerId C1 = new ControllerId("c1");
  private static final SwitchId DEAD = new SwitchId("dead");

  private TestCluster cluster;

  @BeforeEach
  void start(@TempDir Path folder) throws Exception {
    cluster = new TestCluster(folder, "c1", "c2", "c3");
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  @Test
  void anAgentCannotSpeakForAnotherSwitchWhateverItsHeaderSays() {
    await()
        .atMost(TestCluster.PATIENCE)
        .until(() -> cluster.node(1).parts.health().routes().reachable().contains(C1));
    Channel toRelay = cluster.dial(cluster.listening(1).agents(), Identity.agent("spare"));

    Status status = play(toRelay, header("c2", "1234")).join();

    assertThat(status.getCode()).isEqualTo(Status.Code.PERMISSION_DENIED);
    assertThat(status.getDescription()).contains("spare", "dead");
  }

  @Test
  void aRevocationEndsTheStreamThoughTheRelayHasNotHeardOfIt() {
    String serial = SerialNumber.read(cluster.certificates().resolve("spare.pem")).toString();
    CompletableFuture<Status> end = relayAs("c2", serial);
    awaitAccepted();

    cluster.api(0).send("POST", "/v1/revoked-certificates", "{'id': '" + serial + "'}").ok();

    for (var each : List.of(end, relayAs("c2", serial))) {
      assertThat(each)
          .succeedsWithin(TestCluster.PATIENCE)
          .extracting(Status::getDescription)
          .isEqualTo("its certificate is revoked");
    }
  }

  @Test
  void aControllerThatIsRemovedSpeaksForNoSwitchAnyMore() {
    CompletableFuture<Status> end = relayAs("c3", "1234");
    awaitAccepted();
    cluster.node(2).close();

    await()
        .atMost(TestCluster.PATIENCE)
        .untilAsserted(() -> cluster.api(0).send("DELETE", "/v1/cluster/controllers/c3", "").ok());

    assertThat(end).succeedsWithin(TestCluster.PATIENCE);
    assertThat(relayAs("c3", "1234").join().getDescription()).isEqualTo("only a member may relay");
  }

  @Test
  void itsReportsAreNotParsedByTheThreadsThatCarryHeartbeats() {
    var _ = relayAs("c2", "1234");
    awaitAccepted();

    assertThat(Thread.getAllStackTraces().keySet())
        .anyMatch(thread -> thread.getName().startsWith("relayed-"));
  }

  private void awaitAccepted() {
    await()
        .atMost(TestCluster.PATIENCE)
        .until(() -> cluster.node(0).parts.agents().find(DEAD).isPresent());
  }

  /** With that controller's certificate, and none of its checks. */
  private CompletableFuture<Status> relayAs(String name, String serial) {
    Channel toPeerPort = cluster.dial(cluster.listening(0).peers(), Identity.controller(name));
    return play(toPeerPort, header(name, serial));
  }

  private static Relay header(String via, String serial) {
    return Relay.newBuilder()
        .setController(C1.value())
        .addVia(via)
        .setSwitch(DEAD.value())
        .setCertificate(serial)
        .build();
  }

  private static CompletableFuture<Status> play(Channel channel, Relay header) {
    var attach = MetadataUtils.newAttachHeadersInterceptor(RelayHeader.write(header));
    return StandIn.play(DEAD.value(), ClientInterceptors.intercept(channel, attach));
  }
}
