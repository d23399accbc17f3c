package dev.hitless.controller.server.node;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import dev.hitless.protocol.Problems;
import dev.hitless.trust.AdminToken;
import dev.hitless.wire.api.GetCommitRequest;
import dev.hitless.wire.api.OperatorGrpc;
import dev.hitless.wire.api.Problem;
import io.grpc.Channel;
import io.grpc.ClientInterceptors;
import io.grpc.Metadata;
import io.grpc.stub.MetadataUtils;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WideProblemTest {
  private static final int SWITCHES = 500;

  @Test
  void aGrpcClientGetsAsManyPendingSwitchesAsItsMetadataHolds(@TempDir Path folder)
      throws Exception {
    Thread committing;
    try (var cluster = new TestCluster(folder, "c1")) {
      Rest admin = cluster.api(0);
      admin
          .send(
              "PUT",
              "/v1/fabric",
              "{'switches': [%s]}".formatted(forEach("{'id': '%s', 'capacity': 9}")))
          .ok();
      String change =
          "{'requestId': 'r', 'timeoutMs': 600000, 'put': {'rules': [%s]}}"
              .formatted(forEach("{'switch': '%s', 'priority': 1, 'action': {'drop': true}}"));
      committing =
          Thread.startVirtualThread(
              () -> {
                var _ =
                    catchThrowable(
                        () -> admin.sendOnce("POST", "/v1/tenants/wide/commits", change));
              });
      String token = AdminToken.read(cluster.certificates());
      var stating = new Metadata();
      stating.put(
          Metadata.Key.of(Problems.MAX_METADATA_HEADER, Metadata.ASCII_STRING_MARSHALLER),
          "1048576");
      Channel roomy =
          ClientInterceptors.intercept(
              cluster.grpc(0, token, 1 << 20), MetadataUtils.newAttachHeadersInterceptor(stating));
      await()
          .atMost(TestCluster.PATIENCE)
          .untilAsserted(
              () -> {
                Problem whole = lookUpOver(roomy);
                assertThat(whole.getPendingSwitchesList()).as(whole.getMessage()).hasSize(SWITCHES);
              });

      Problem problem = lookUpOver(cluster.grpc(0, token));

      assertThat(problem.getPendingSwitchesCount()).isBetween(100, SWITCHES - 1);
      assertThat(problem.getSwitchCount()).isEqualTo(SWITCHES);
      assertThat(problem.getMessage()).contains("under way", "of the 500 pendingSwitches");
    }
    committing.join();
  }

  private static String forEach(String form) {
    return IntStream.range(0, SWITCHES)
        .mapToObj(number -> form.formatted("a-long-named-leaf-" + number))
        .collect(joining(", "));
  }

  private static Problem lookUpOver(Channel channel) {
    var request = GetCommitRequest.newBuilder().setTenant("wide").setRequestId("r").build();
    Throwable failure =
        catchThrowable(() -> OperatorGrpc.newBlockingStub(channel).getCommit(request));
    return Problems.in(failure).orElseThrow(() -> new AssertionError("it has no problem", failure));
  }
}
