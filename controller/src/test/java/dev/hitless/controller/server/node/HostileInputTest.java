package dev.hitless.controller.server.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import dev.hitless.controller.server.warmup.WarmUpAgent;
import dev.hitless.trust.Authority;
import dev.hitless.trust.Identity;
import dev.hitless.wire.agent.AgentStreamGrpc;
import dev.hitless.wire.agent.Claim;
import dev.hitless.wire.agent.Hello;
import dev.hitless.wire.agent.Mark;
import dev.hitless.wire.agent.Orders;
import dev.hitless.wire.agent.Report;
import dev.hitless.wire.agent.Reports;
import dev.hitless.wire.api.GetAuditRequest;
import dev.hitless.wire.ledger.Quarantine;
import dev.hitless.wire.peer.PeerQueriesGrpc;
import io.grpc.Status;
import io.grpc.StatusException;
import io.grpc.stub.BlockingClientCall;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import javax.net.SocketFactory;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Whatever comes to any port, the controller carries on. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Timeout(value = 5, unit = TimeUnit.MINUTES)
class HostileInputTest {
  private static final Identity SPARE = Identity.agent("spare");
  private static final Identity C1 = Identity.controller("c1");

  private TestCluster cluster;
  private ControllerSettings.Listening ports;

  @BeforeAll
  void start(@TempDir Path folder) throws Exception {
    cluster = new TestCluster(folder, "c1");
    ports = cluster.listening(0);
  }

  @AfterEach
  void stillCommits() {
    cluster.assertUnharmed();
  }

  @AfterAll
  void stop() {
    cluster.close();
  }

  @Test
  void agentCannotSpeakForAnotherSwitch() {
    Status status = WarmUpAgent.play("dead", cluster.dial(ports.agents(), SPARE)).join();
    assertThat(status.getCode()).isEqualTo(Status.Code.PERMISSION_DENIED);
    assertThat(status.getDescription()).contains("spare", "dead");
  }

  @Test
  void controllerCannotPoseAsAgentNorAgentAsController() {
    assertThat(WarmUpAgent.play("c1", cluster.dial(ports.agents(), C1)).join().getCode())
        .isIn(Status.Code.UNAVAILABLE, Status.Code.UNKNOWN, Status.Code.INTERNAL);
    var audit = GetAuditRequest.newBuilder().setLimit(1).build();
    PeerQueriesGrpc.newBlockingStub(cluster.dial(ports.peers(), C1)).getAudit(audit);
    assertThatThrownBy(
        () -> PeerQueriesGrpc.newBlockingStub(cluster.dial(ports.peers(), SPARE)).getAudit(audit));
  }

  @Test
  void reportBeforeHelloEndsTheStream() throws Exception {
    var stream = agentStream();
    stream.write(Reports.newBuilder().addReports(Report.newBuilder().setId(1)).build());
    assertThat(endOf(stream)).isEqualTo(Status.Code.INVALID_ARGUMENT);
  }

  @Test
  void silentAgentLosesItsStream() throws Exception {
    var stream = agentStream();
    var hello = Report.newBuilder().setHello(Hello.newBuilder().setSwitch("spare").setLevel(1));
    stream.write(Reports.newBuilder().addReports(hello).build());
    assertThat(endOf(stream)).isEqualTo(Status.Code.DEADLINE_EXCEEDED);
  }

  @Test
  void agentThatSendsAMillionEmptyReportsLosesItsStream() throws Exception {
    var stream = agentStream();
    var flood =
        Reports.newBuilder()
            .addAllReports(Collections.nCopies(1_000_000, Report.getDefaultInstance()));
    flood.setReports(0, Report.newBuilder().setHello(Hello.newBuilder().setSwitch("spare")));
    stream.write(flood.build());
    assertThat(endOf(stream)).isEqualTo(Status.Code.RESOURCE_EXHAUSTED);
  }

  @Test
  void agentThatClaimsWithoutEndLosesItsStreamsBeforeTheCoreHearsOfIt() throws Exception {
    var claim = Claim.newBuilder().setSwitch("greedy").setDatapathId(7).setInstance(7);
    var claims = Collections.nCopies(30_000, Report.newBuilder().setClaim(claim).build());
    var stream = streamOfNewAgent("greedy");
    stream.write(Reports.newBuilder().addAllReports(claims).build());
    assertThat(endOf(stream)).isEqualTo(Status.Code.RESOURCE_EXHAUSTED);
  }

  @Test
  void paddingInAHelloDoesNotReachTheLedger() throws Exception {
    var field =
        UnknownFieldSet.Field.newBuilder()
            .addLengthDelimited(ByteString.copyFrom(new byte[1 << 20]));
    var padding = UnknownFieldSet.newBuilder().addField(999, field.build()).build();
    var hello =
        Hello.newBuilder()
            .setSwitch("dead")
            .setClaim(Claim.newBuilder().setDatapathId(7).setInstance(7))
            .setMark(Mark.newBuilder().setEpoch(1).setPosition(1 << 30).setUnknownFields(padding));
    var stream = streamOfNewAgent("dead");
    stream.write(Reports.newBuilder().addReports(Report.newBuilder().setHello(hello)).build());
    List<Quarantine> recorded =
        await()
            .atMost(TestCluster.PATIENCE)
            .until(
                () -> {
                  stream.write(Reports.getDefaultInstance());
                  return cluster
                      .node(0)
                      .parts
                      .coreQueries()
                      .read(ledger -> List.copyOf(ledger.quarantines().current().values()));
                },
                found -> !found.isEmpty());
    assertThat(recorded.getFirst().getSerializedSize()).isLessThan(1_000);
    stream.cancel("done", null);
  }

  @Test
  void helloThatIsLargerThanAnySwitchNeedsEndsTheStream() throws Exception {
    var hello =
        Hello.newBuilder().setSwitch("spare").addAllLinkPorts(Collections.nCopies(1_000_000, 1));
    var stream = agentStream();
    stream.write(Reports.newBuilder().addReports(Report.newBuilder().setHello(hello)).build());
    assertThat(endOf(stream)).isEqualTo(Status.Code.INVALID_ARGUMENT);
  }

  private BlockingClientCall<Reports, Orders> streamOfNewAgent(String id) {
    Authority.in(cluster.certificates()).issueAgents(List.of(id));
    return AgentStreamGrpc.newBlockingV2Stub(cluster.dial(ports.agents(), Identity.agent(id)))
        .connect();
  }

  private BlockingClientCall<Reports, Orders> agentStream() {
    return AgentStreamGrpc.newBlockingV2Stub(cluster.dial(ports.agents(), SPARE)).connect();
  }

  private static Status.Code endOf(BlockingClientCall<?, ?> stream) throws InterruptedException {
    try {
      while (stream.hasNext()) {
        stream.read();
      }
      return Status.Code.OK;
    } catch (StatusException e) {
      return e.getStatus().getCode();
    }
  }

  @Test
  void garbageOnEveryPortHarmsNothingWithOrWithoutTls() throws Exception {
    var random = new Random(1);
    byte[] preface = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n".getBytes(StandardCharsets.US_ASCII);
    for (InetSocketAddress port :
        List.of(ports.api(), ports.agents(), ports.peers(), ports.ledger())) {
      for (SocketFactory sockets :
          List.of(SocketFactory.getDefault(), cluster.tls(SPARE), cluster.tls(C1))) {
        for (int i = 0; i < 4; i++) {
          byte[] garbage = new byte[random.nextInt(1, 100_000)];
          random.nextBytes(garbage);
          try (Socket socket = RawSockets.connect(sockets, port)) {
            socket.getOutputStream().write(i % 2 == 0 ? preface : new byte[0]);
            socket.getOutputStream().write(garbage);
          } catch (IOException _) {
            // Being hung up on is the right answer.
          }
        }
      }
    }
  }

  @Test
  void endlessEmptyContinuationsEndTheConnectionOnEveryPort() throws Exception {
    for (InetSocketAddress port :
        List.of(ports.api(), ports.agents(), ports.peers(), ports.ledger())) {
      SocketFactory sockets = cluster.tls(port.equals(ports.agents()) ? SPARE : C1);
      try (var client = new RawHttp2(RawSockets.connect(sockets, port))) {
        client.beginHeaders();
        assertThatThrownBy(() -> client.continueHeaders(5_000_000), "%s", port)
            .isInstanceOf(IOException.class);
      }
    }
  }

  @Test
  void bodyBeyondTheLimitIsRefusedInTheUsualForm() throws Exception {
    try (Socket socket = RawSockets.connect(cluster.tls(SPARE), ports.api(), "http/1.1")) {
      String head =
          "POST /v1/tenants/huge/commits HTTP/1.1\r\nHost: c1\r\nAuthorization: Bearer %s\r\n"
              + "Content-Length: 999999999\r\n\r\n";
      socket
          .getOutputStream()
          .write(head.formatted(cluster.api(0).token()).getBytes(StandardCharsets.US_ASCII));
      assertThat(new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8))
          .contains("413", "\"reason\":\"INVALID\"", "128 MiB");
    }
  }

  @Test
  void noRequestThatFitsTheSchemaMakesAHandlerFail() {
    Rest api = cluster.api(0);
    var requests = new RandomRequests(api.get("/openapi.json").ok(), new Random(7));
    api.commit("acme", "{}").ok();
    for (int i = 0; i < 600; i++) {
      RandomRequests.Request request = requests.next();
      Rest.Reply reply = api.sendOnce(request.method(), request.path(), request.body());
      assertThat(reply.status()).as("%s: %s", request, reply).isIn(200, 400, 404, 409, 422, 503);
      assertThat(reply.text()).as("%s", request).doesNotContain("this controller failed");
      assertThat(reply.status() == 200 || reply.json().has("reason")).as("%s", reply).isTrue();
      // Under a hold, the commits that follow would all be turned away unread.
      if (request.path().startsWith("/v1/cluster/hold") && reply.status() == 200) {
        api.send("POST", "/v1/cluster/resume", "{}").ok();
      }
    }
  }
}
