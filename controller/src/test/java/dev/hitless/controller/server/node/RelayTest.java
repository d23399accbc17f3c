package dev.hitless.controller.server.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import dev.hitless.controller.server.stream.AgentConnection;
import dev.hitless.controller.server.warmup.WarmUpAgent;
import dev.hitless.ledger.state.ControllerId;
import dev.hitless.policy.Slice;
import dev.hitless.policy.SwitchId;
import dev.hitless.protocol.FormatLevel;
import dev.hitless.protocol.RelayHeader;
import dev.hitless.trust.Identity;
import dev.hitless.trust.SerialNumber;
import dev.hitless.wire.agent.Echo;
import dev.hitless.wire.agent.Order;
import dev.hitless.wire.agent.Relay;
import dev.hitless.wire.agent.Survey;
import dev.hitless.wire.agent.Write;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ClientInterceptor;
import io.grpc.ClientInterceptors;
import io.grpc.ClientStreamTracer;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.stub.MetadataUtils;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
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
        .until(() -> cluster.node(1).parts.readiness().routes().reachable().contains(C1));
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

  @Test
  void aLargeWriteIsPassedOnInPieces() {
    await()
        .atMost(TestCluster.PATIENCE)
        .until(() -> cluster.node(1).parts.readiness().routes().reachable().contains(C1));
    cluster.api(0).send("PUT", "/v1/fabric", TestCluster.FABRIC.replace("dead", "spare")).ok();
    var largest = new AtomicInteger();
    var attach = MetadataUtils.newAttachHeadersInterceptor(RelayHeader.write(header("c2", "1")));
    Channel toRelay = cluster.dial(cluster.listening(1).agents(), Identity.agent("spare"));
    Channel watched = ClientInterceptors.intercept(toRelay, attach, noting(largest));
    var write = Write.newBuilder();
    write.addDerivationsBuilder().setPut(ByteString.copyFrom(new byte[1 << 20]));
    var stream = new AtomicReference<>(WarmUpAgent.play("spare", watched));

    // The stream may be lost on a loaded machine, and takes pieces only once it has been surveyed.
    await()
        .atMost(TestCluster.PATIENCE)
        .untilAsserted(
            () -> {
              stream.updateAndGet(old -> old.isDone() ? WarmUpAgent.play("spare", watched) : old);
              largest.set(0);
              assertThat(
                      cluster
                          .node(0)
                          .parts
                          .agents()
                          .find(new SwitchId("spare"))
                          .flatMap(
                              agentConnection ->
                                  agentConnection
                                      .ask(Order.newBuilder().setWrite(write), TestCluster.PATIENCE)
                                      .join()))
                  .isPresent();
              assertThat(largest.get()).isLessThan(20_000);
            });
  }

  @Test
  void anOrderWaitsBehindAWriteThatFillsALargeSwitch() {
    await()
        .atMost(TestCluster.PATIENCE)
        .until(() -> cluster.node(1).parts.readiness().routes().reachable().contains(C1));
    String fabric = "{'switches': [{'id': 'spare', 'capacity': 2000000}]}";
    cluster.api(0).send("PUT", "/v1/fabric", fabric).ok();
    cluster.api(1).get("/v1/fabric").ok(); // So the relay knows of the capacity too.
    var attach = MetadataUtils.newAttachHeadersInterceptor(RelayHeader.write(header("c2", "1")));
    Channel toRelay =
        ClientInterceptors.intercept(
            cluster.dial(cluster.listening(1).agents(), Identity.agent("spare")), attach);
    var write = Write.newBuilder();
    write
        .addDerivationsBuilder()
        .setPut(ByteString.copyFrom(new byte[2_000_000 * Slice.ENTRY_BYTES]));
    var streams = new ArrayList<>(List.of(WarmUpAgent.play("spare", toRelay)));
    var ends = new ArrayList<Status.Code>();

    // The stream may be lost on a loaded machine, but not for its backlog.
    await()
        .atMost(TestCluster.PATIENCE)
        .until(
            () -> {
              if (streams.getLast().isDone()) {
                ends.add(streams.getLast().join().getCode());
                streams.add(WarmUpAgent.play("spare", toRelay));
              }
              return ends.contains(Status.Code.RESOURCE_EXHAUSTED)
                  || cluster
                      .node(0)
                      .parts
                      .agents()
                      .find(new SwitchId("spare"))
                      .filter(agentConnection -> answersAnEchoBehind(write, agentConnection))
                      .isPresent();
            });
    assertThat(ends).doesNotContain(Status.Code.RESOURCE_EXHAUSTED);
  }

  /** A stream takes pieces once it has been surveyed. */
  private static boolean answersAnEchoBehind(Write.Builder write, AgentConnection agentConnection) {
    var survey = Survey.newBuilder().setLevel(FormatLevel.SUPPORTED);
    var _ = agentConnection.ask(Order.newBuilder().setSurvey(survey), TestCluster.PATIENCE);
    var _ = agentConnection.ask(Order.newBuilder().setWrite(write), TestCluster.PATIENCE);
    var echo = Order.newBuilder().setEcho(Echo.getDefaultInstance());
    return agentConnection.ask(echo, TestCluster.PATIENCE).join().isPresent();
  }

  private static ClientInterceptor noting(AtomicInteger largestMessage) {
    var tracer =
        new ClientStreamTracer() {
          @Override
          public void inboundMessageRead(int number, long wireBytes, long bytes) {
            largestMessage.accumulateAndGet((int) wireBytes, Math::max);
          }
        };
    var factory =
        new ClientStreamTracer.Factory() {
          @Override
          public ClientStreamTracer newClientStreamTracer(
              ClientStreamTracer.StreamInfo info, Metadata headers) {
            return tracer;
          }
        };
    return new ClientInterceptor() {
      @Override
      public <Q, A> ClientCall<Q, A> interceptCall(
          MethodDescriptor<Q, A> method, CallOptions options, Channel next) {
        return next.newCall(method, options.withStreamTracerFactory(factory));
      }
    };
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
    return WarmUpAgent.play(DEAD.value(), ClientInterceptors.intercept(channel, attach));
  }
}
