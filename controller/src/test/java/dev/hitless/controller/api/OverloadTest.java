package dev.hitless.controller.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.Message;
import com.linecorp.armeria.common.AggregatedHttpResponse;
import com.linecorp.armeria.common.HttpData;
import com.linecorp.armeria.common.HttpMethod;
import com.linecorp.armeria.common.HttpRequest;
import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.common.HttpStatus;
import com.linecorp.armeria.common.RequestHeaders;
import com.linecorp.armeria.common.util.Exceptions;
import com.linecorp.armeria.server.HttpService;
import com.linecorp.armeria.server.ServiceRequestContext;
import dev.hitless.controller.access.AuditLog;
import dev.hitless.controller.access.Permission;
import dev.hitless.controller.access.Principal;
import dev.hitless.controller.access.Tokens;
import dev.hitless.trust.AdminToken;
import dev.hitless.wire.api.GetClusterRequest;
import dev.hitless.wire.api.OperatorGrpc;
import dev.hitless.wire.api.Pong;
import dev.hitless.wire.api.Problem;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OverloadTest {
  private static final int DOCUMENTED_MOST_CALLS = 25_000;
  private static final Duration PATIENCE = Duration.ofMinutes(1);

  private final List<ServiceRequestContext> underWay = new ArrayList<>();

  @Test
  void callBeyondTheLimitIsToldWhenToRetryWithoutWaiting(@TempDir Path folder) throws IOException {
    var release = new CompletableFuture<Message>();
    var endpoint =
        new Endpoint<>(
            OperatorGrpc.getGetClusterMethod(),
            Permission.READ,
            (_, _) -> {
              throw ProblemException.notFound("nothing");
            });
    var caller = new Gateway.Caller(Principal.NOBODY, "127.0.0.1");
    try (var audit = new AuditLog(folder, "c1")) {
      var gateway = new Gateway(Optional::empty, audit, new SimpleMeterRegistry());
      Supplier<CompletableFuture<Message>> call =
          () -> {
            var answer = new CompletableFuture<Message>();
            gateway.call(endpoint, caller, release::join, answer::complete);
            return answer;
          };
      for (int held = 0; held < DOCUMENTED_MOST_CALLS; held++) {
        assertThat(call.get()).isNotDone();
      }

      CompletableFuture<Message> shed = call.get();
      assertThat(shed).isDone();
      assertThat(((Problem) shed.join()).getReason()).isEqualTo(Problem.Reason.UNKNOWN);
      assertThat(((Problem) shed.join()).getRetryAfterMs()).isPositive();

      release.complete(GetClusterRequest.getDefaultInstance());
      await()
          .atMost(PATIENCE)
          .until(() -> ((Problem) call.get().join()).getReason() != Problem.Reason.UNKNOWN);
    }
  }

  @Test
  void largeBodiesAreShedWhileOthersFillTheBudgetAndSmallOnesAreNot(@TempDir Path folder)
      throws Exception {
    try (var audit = new AuditLog(folder, "c1")) {
      var gateway = new Gateway(Optional::empty, audit, new SimpleMeterRegistry());
      var open =
          new Endpoint<>(
              OperatorGrpc.getPingMethod(), Permission.NONE, (_, _) -> Pong.getDefaultInstance());
      HttpService reader =
          (_, request) -> HttpResponse.of(request.collect().thenApply(_ -> HttpResponse.of(200)));
      AdminToken.create(folder);
      HttpService guarded =
          new Entrance(new Tokens(new AdminToken(folder)), () -> {}, gateway)
              .guard(open, reader, HttpFront::respond);
      var largest = new byte[Limits.MOST_BYTES];

      assertThat(post(guarded, largest).status()).isEqualTo(HttpStatus.OK);
      assertThat(post(guarded, largest).status()).isEqualTo(HttpStatus.OK);
      AggregatedHttpResponse shed = post(guarded, new byte[100_000]);
      assertThat(shed.status()).isEqualTo(HttpStatus.SERVICE_UNAVAILABLE);
      assertThat(shed.contentUtf8()).contains("too many large requests", "retryAfterMs");
      assertThat(shed.headers().get("retry-after")).isNotNull();
      assertThat(post(guarded, new byte[10_000]).status()).isEqualTo(HttpStatus.OK);

      underWay.getFirst().logBuilder().endRequest();
      underWay.getFirst().logBuilder().endResponse();
      await().atMost(PATIENCE).until(() -> post(guarded, largest).status().isSuccess());
    }
  }

  /** The request stays under way, and so holds its bytes, until its log is ended. */
  private AggregatedHttpResponse post(HttpService service, byte[] body) throws Exception {
    var head = RequestHeaders.builder(HttpMethod.POST, "/").scheme("https").authority("c1");
    var request = HttpRequest.of(head.build(), HttpData.wrap(body));
    ServiceRequestContext context = ServiceRequestContext.of(request);
    underWay.add(context);
    return service
        .serve(context, request)
        .recover(
            cause ->
                Objects.requireNonNull(
                    new ProblemPages().onServiceException(context, Exceptions.peel(cause)),
                    cause::toString))
        .aggregate()
        .join();
  }
}
