package dev.hitless.ledger.raft.transport;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.Server;
import io.grpc.ServerServiceDefinition;
import io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.ServerCalls;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class StreamedCallsTest {
  private static final RpcMethod.Codec<String> TEXT =
      new RpcMethod.Codec<>(text -> text.getBytes(UTF_8), bytes -> new String(bytes, UTF_8));
  private static final RpcMethod<String, String> ECHO = new RpcMethod<>("Echo", TEXT, TEXT);
  private static final InetSocketAddress ANY_PORT =
      new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);

  private final Transport transport = new Transport("a", Optional.empty());
  private final CompletableFuture<String> slow = new CompletableFuture<>();

  @BeforeEach
  void listen() throws IOException {
    transport.serve(
        ECHO,
        request ->
            switch (request) {
              case "slow" -> slow;
              case "overtaking" ->
                  completedFuture(request).whenComplete((_, _) -> slow.completeAsync(() -> "slow"));
              case "faulty" -> throw new IOException("it is faulty");
              default -> completedFuture(request);
            });
    transport.learn("a", "127.0.0.1:" + transport.listen(ANY_PORT), 0);
  }

  @AfterEach
  void close() {
    transport.close();
  }

  @Test
  void eachRequestGetsItsOwnReply() {
    CompletableFuture<String> first = ask("a", "slow");
    assertThat(ask("a", "overtaking").join()).isEqualTo("overtaking");
    assertThat(first.join()).isEqualTo("slow");

    for (int each = 0; each < 3 * IncomingStream.REQUESTED_AT_ONCE; each++) {
      assertThat(ask("a", "number " + each).join()).isEqualTo("number " + each);
    }
  }

  @Test
  void aFailureEndsOnlyThatStream() {
    assertThatThrownBy(ask("a", "faulty")::join).hasMessageContaining("it is faulty");
    assertThat(ask("a", "next").join()).isEqualTo("next");
  }

  @Test
  void aReplyThatComesAfterItsDeadlineIsNotTakenForTheNext() {
    assertThatThrownBy(transport.callInOrder("a", ECHO, "slow", Duration.ofMillis(300))::join)
        .hasMessageContaining("DEADLINE_EXCEEDED");
    assertThat(ask("a", "overtaking").join()).isEqualTo("overtaking");
  }

  @Test
  void aMemberThatHasNoStreamsIsCalledAsBefore() throws IOException {
    var single =
        ServerServiceDefinition.builder(RpcMethod.SERVICE)
            .addMethod(
                ECHO.method,
                ServerCalls.asyncUnaryCall(
                    (request, reply) -> {
                      reply.onNext(request);
                      reply.onCompleted();
                    }));
    Server old = NettyServerBuilder.forAddress(ANY_PORT).addService(single.build()).build().start();
    try {
      transport.learn("old", "127.0.0.1:" + old.getPort(), 0);
      assertThat(ask("old", "first").join()).isEqualTo("first");
      assertThat(ask("old", "second").join()).isEqualTo("second");
    } finally {
      old.shutdownNow();
    }
  }

  private CompletableFuture<String> ask(String member, String request) {
    return transport.callInOrder(member, ECHO, request, Duration.ofSeconds(90));
  }
}
