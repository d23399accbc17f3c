package dev.hitless.controller.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.hitless.controller.rehearsal.PrivateCluster;
import dev.hitless.controller.service.Restoration;
import dev.hitless.trust.Credentials;
import dev.hitless.trust.Identity;
import dev.hitless.wire.agent.AgentStreamGrpc;
import dev.hitless.wire.agent.Orders;
import dev.hitless.wire.agent.Reports;
import dev.hitless.wire.agent.Revoked;
import io.grpc.ManagedChannel;
import io.grpc.StatusException;
import io.grpc.netty.NettyChannelBuilder;
import io.grpc.stub.BlockingClientCall;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class AgentsHearOfRevocationsTest {
  private static final String REVOKED = "/v1/revoked-certificates";

  @TempDir Path folder;
  private final List<ManagedChannel> channels = new ArrayList<>();
  private NodeSettings settings;

  @BeforeEach
  void makeCertificates() throws Exception {
    settings = PrivateCluster.in(folder, List.of("c1")).getFirst();
  }

  @AfterEach
  void hangUp() {
    channels.forEach(ManagedChannel::shutdownNow);
  }

  @Test
  void anAgentGetsTheWholeListAndThenWhatChanges() throws Exception {
    try (var cluster = new TestCluster(List.of(settings), _ -> {})) {
      Rest admin = cluster.api(0);
      admin.send("POST", REVOKED, "{'id': 'f1'}").ok();
      var agent = new Listener();
      Revoked first = agent.next();
      assertThat(describe(first)).isEqualTo("all [f1]");

      admin.send("POST", REVOKED, "{'id': 'f2'}").ok();
      assertThat(describe(agent.next())).isEqualTo("also [f2]");

      admin.send("DELETE", REVOKED + "/f1", "").ok();
      Revoked last = agent.next();
      assertThat(describe(last)).isEqualTo("all [f2]");
      assertThat(last.getRevision()).isGreaterThan(first.getRevision());
    }
  }

  @Test
  void aRestoredLedgerReinstatesNothingUntilItIsConfirmed() throws Exception {
    Rest admin;
    Path backup;
    try (var cluster = new TestCluster(List.of(settings), _ -> {})) {
      admin = cluster.api(0);
      admin.send("POST", REVOKED, "{'id': 'f1'}").ok();
      String made = admin.send("POST", "/v1/backups", "{}").ok().get("directory").asText();
      backup = Files.move(Path.of(made), folder.resolve("backup"));
    }
    Files.move(settings.dataDirectory(), folder.resolve("lost"));
    Restoration.seed(backup, settings.ledgerDirectory());
    try (var node = new Node(settings, _ -> {})) {
      node.joinWhenCaughtUp();
      await().atMost(TestCluster.PATIENCE).until(node::isReady);
      var agent = new Listener();
      assertThat(describe(agent.next())).isEqualTo("also [f1]");

      admin.send("POST", "/v1/restore", "{'confirm': true, 'withoutUnreachable': true}").ok();
      assertThat(describe(agent.next())).isEqualTo("all [f1]");
    }
  }

  private static String describe(Revoked list) {
    return (list.getWhole() ? "all " : "also ")
        + list.getSerialsList().stream()
            .map(each -> new BigInteger(1, each.toByteArray()).toString(16))
            .toList();
  }

  /** An agent's stream that carries only signs of life. */
  private final class Listener {
    private final BlockingClientCall<Reports, Orders> call;

    Listener() throws Exception {
      ManagedChannel channel =
          NettyChannelBuilder.forAddress(settings.listening().agents())
              .sslContext(
                  Credentials.load(settings.certificates(), Identity.agent("leaf-1"))
                      .forDialingControllers())
              .build();
      channels.add(channel);
      call = AgentStreamGrpc.newBlockingV2Stub(channel).connect();
      Thread.ofVirtual().start(this::showLife);
    }

    private void showLife() {
      try {
        while (call.write(Reports.getDefaultInstance())) {
          Thread.sleep(200);
        }
      } catch (InterruptedException | StatusException _) {
        // The test is over.
      }
    }

    Revoked next() throws Exception {
      Orders orders = call.read();
      return orders.hasRevoked() ? orders.getRevoked() : next();
    }
  }
}
