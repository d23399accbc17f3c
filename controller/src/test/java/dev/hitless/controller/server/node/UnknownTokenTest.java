package dev.hitless.controller.server.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.hitless.controller.server.access.AuditLog;
import dev.hitless.controller.server.access.Permission;
import dev.hitless.controller.server.access.Tokens;
import dev.hitless.controller.server.api.AgreedTime;
import dev.hitless.controller.server.api.ApiMethod;
import dev.hitless.controller.server.api.ApiServer;
import dev.hitless.controller.server.api.CallArrivalTime;
import dev.hitless.controller.server.api.CallExecutor;
import dev.hitless.controller.server.warmup.InProcessCluster;
import dev.hitless.trust.AdminToken;
import dev.hitless.trust.Authority;
import dev.hitless.trust.Credentials;
import dev.hitless.trust.Identity;
import dev.hitless.wire.api.CommitRequest;
import dev.hitless.wire.api.CommitStatus;
import dev.hitless.wire.api.OperatorGrpc;
import dev.hitless.wire.api.Role;
import dev.hitless.wire.api.TokenInfo;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.netty.NettyChannelBuilder;
import io.grpc.stub.MetadataUtils;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Commits whose token the controller has yet to find, in a ledger that answers when told to. */
@Timeout(value = 5, unit = TimeUnit.MINUTES)
class UnknownTokenTest {
  private static final String TOKEN = "new";
  private static final String COMMITS = "/v1/tenants/acme/commits";
  private static final String NOT_CHECKED = "the token can't be checked here now";

  /** Far more than any of these time-outs, and less than a lookup that heeds none. */
  private static final Duration LOOKUP = Duration.ofMillis(9_900);

  private final CompletableFuture<Boolean> ledgerAnswers = new CompletableFuture<>();
  private final CompletableFuture<Long> arrivedNanos = new CompletableFuture<>();
  private AuditLog audit;
  private ApiServer server;
  private ManagedChannel channel;
  private OperatorGrpc.OperatorFutureStub grpc;
  private Rest http;

  @BeforeEach
  void start(@TempDir Path folder) throws IOException {
    InetSocketAddress address =
        InProcessCluster.in(folder, List.of("c1")).getFirst().listening().api();
    Path certificates = folder.resolve("certificates");
    Authority.in(certificates).issueAgents(List.of("spare"));
    var tokens = new Tokens(new AdminToken(certificates));
    var ledger = new TreeMap<String, ByteString>();
    ledger.put(
        Tokens.keyOf(TOKEN), TokenInfo.newBuilder().setRole(Role.ADMIN).build().toByteString());
    Runnable catchUp =
        () -> {
          ledgerAnswers.join();
          tokens.follow(ledger);
        };
    audit = new AuditLog(folder.resolve("audit"), "c1");
    var callExecutor =
        new CallExecutor(
            Optional::empty,
            _ -> false,
            tokens,
            catchUp,
            audit,
            new AgreedTime(),
            new SimpleMeterRegistry());
    var commit =
        new ApiMethod<>(
            OperatorGrpc.getCommitMethod(),
            Permission.CHANGE_TENANT,
            (_, request) -> {
              arrivedNanos.complete(CallArrivalTime.nanos());
              return CommitStatus.newBuilder().setVersion(request.getSource().length()).build();
            });
    server =
        new ApiServer(
            address,
            Credentials.load(certificates, Identity.controller("c1")),
            new ApiServer.Content(
                List.of(commit), callExecutor, Optional::empty, List::of, () -> ""));
    http = Rest.to(address, certificates, TOKEN);
    channel =
        NettyChannelBuilder.forAddress(address)
            .sslContext(
                Credentials.load(certificates, Identity.agent("spare")).forDialingControllers())
            .build();
    var headers = new Metadata();
    headers.put(
        Metadata.Key.of("authorization", Metadata.ASCII_STRING_MARSHALLER), "Bearer " + TOKEN);
    grpc =
        OperatorGrpc.newFutureStub(channel)
            .withInterceptors(MetadataUtils.newAttachHeadersInterceptor(headers));
  }

  @AfterEach
  void stop() {
    ledgerAnswers.complete(true);
    channel.shutdownNow();
    server.close();
    audit.close();
  }

  @Test
  void aCommitOverHttpDoesNotOutwaitItsTimeout() {
    http.sendOnce("GET", "/livez", "");
    long began = System.nanoTime();

    Rest.Reply reply = http.sendOnce("POST", COMMITS, "{'timeoutMs': 500}");

    assertThat(since(began)).isBetween(Duration.ofMillis(500), LOOKUP);
    assertThat(reply.problem(503, "UNKNOWN")).contains(NOT_CHECKED);
  }

  @Test
  void aLargeCommitOverGrpcDoesNotEither() {
    assertIsNotChecked(commit(9));
    long began = System.nanoTime();

    assertIsNotChecked(commit(9).setSource("x".repeat(500_000)));

    assertThat(since(began)).isLessThan(LOOKUP);
  }

  @Test
  void theLookupCountsAgainstTheTimeout() throws Exception {
    assertIsNotChecked(commit(9));
    Future<CommitStatus> patient = grpc.commit(commit(60_000).setSource("abc").build());
    // On the same connection, so the patient one has arrived before this one.
    assertIsNotChecked(commit(9));
    long beforeTheLedger = System.nanoTime();

    ledgerAnswers.complete(true);

    assertThat(patient.get().getVersion()).isEqualTo(3);
    assertThat(arrivedNanos.join() - beforeTheLedger).isNegative();
  }

  @Test
  void aLargeBodyIsHandedOnWhole() {
    ledgerAnswers.complete(true);

    Rest.Reply reply =
        http.send("POST", COMMITS, "{'source': '%s'}".formatted("x".repeat(500_000)));

    assertThat(reply.ok().get("version").asInt()).isEqualTo(500_000);
  }

  private void assertIsNotChecked(CommitRequest.Builder commit) {
    assertThatThrownBy(() -> grpc.commit(commit.build()).get())
        .hasMessageContaining("UNAVAILABLE")
        .hasMessageContaining(NOT_CHECKED);
  }

  private static CommitRequest.Builder commit(int timeoutMs) {
    return CommitRequest.newBuilder().setTenant("acme").setTimeoutMs(timeoutMs);
  }

  private static Duration since(long nanos) {
    return Duration.ofNanos(System.nanoTime() - nanos);
  }
}
