package dev.hitless.controller.server.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.hitless.controller.server.warmup.WarmUpAgent;
import dev.hitless.trust.Authority;
import dev.hitless.trust.Identity;
import dev.hitless.wire.agent.Echoed;
import dev.hitless.wire.agent.Report;
import dev.hitless.wire.agent.Reports;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ClientInterceptor;
import io.grpc.ClientInterceptors;
import io.grpc.ForwardingClientCall.SimpleForwardingClientCall;
import io.grpc.MethodDescriptor;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SwitchStatusTest {
  private volatile Echoed echo = Echoed.newBuilder().setEpoch(1_000).build();
  private CompletableFuture<?> stream = CompletableFuture.completedFuture(null);

  @Test
  void anAgentThatHasLostItsEpochIsUnreachableUntilItIsSurveyed(@TempDir Path folder)
      throws Exception {
    try (var cluster = new TestCluster(folder, "c1")) {
      Channel channel = dial(cluster);
      awaitReachable(cluster, channel);

      echo = Echoed.newBuilder().setUnsurveyed(true).build();
      assertThat(isReachable(cluster)).as("reachable, with epoch 0").isFalse();

      echo = Echoed.newBuilder().setUnsurveyed(true).setEpoch(1_000).build();
      awaitReachable(cluster, channel);
    }
  }

  @Test
  void norDoesItsEpochFallDuringAHold(@TempDir Path folder) throws Exception {
    try (var cluster = new TestCluster(folder, "c1")) {
      Channel channel = dial(cluster);
      cluster.api(0).send("POST", "/v1/cluster/hold", "{}").ok();
      awaitReachable(cluster, channel);

      echo = Echoed.newBuilder().setUnsurveyed(true).build();
      int epoch = cluster.api(0).get("/v1/cluster").ok().get("epoch").asInt();
      var shown = awaitReachable(cluster, channel);

      assertThat(shown.path("epoch").asInt()).isPositive().isGreaterThanOrEqualTo(epoch);
    }
  }

  private Channel dial(TestCluster cluster) throws Exception {
    Authority.in(cluster.certificates()).issueAgents(List.of("dead"));
    return ClientInterceptors.intercept(
        cluster.dial(cluster.listening(0).agents(), Identity.agent("dead")), new Echoing());
  }

  /** A stand-in sends no signs of life, so its stream ends now and then. */
  private JsonNode awaitReachable(TestCluster cluster, Channel channel) {
    return await()
        .atMost(TestCluster.PATIENCE)
        .until(
            () -> {
              stream = stream.isDone() ? WarmUpAgent.play("dead", channel) : stream;
              return status(cluster);
            },
            shown -> shown.path("reachable").asBoolean());
  }

  private static boolean isReachable(TestCluster cluster) {
    return status(cluster).path("reachable").asBoolean();
  }

  private static JsonNode status(TestCluster cluster) {
    return cluster.api(0).send("GET", "/v1/switches/dead", "").ok();
  }

  private final class Echoing implements ClientInterceptor {
    @Override
    public <Q, A> ClientCall<Q, A> interceptCall(
        MethodDescriptor<Q, A> method, CallOptions options, Channel next) {
      return new SimpleForwardingClientCall<>(next.newCall(method, options)) {
        @Override
        public void sendMessage(Q message) {
          Reports.Builder reports = ((Reports) message).toBuilder();
          reports.getReportsBuilderList().stream()
              .filter(Report.Builder::hasEchoed)
              .forEach(report -> report.setEchoed(echo));
          super.sendMessage(method.parseRequest(reports.build().toByteString().newInput()));
        }
      };
    }
  }
}
