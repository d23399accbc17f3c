package dev.hitless.client;

import com.google.protobuf.Timestamp;
import dev.hitless.protocol.Problems;
import dev.hitless.wire.api.CommitRequest;
import dev.hitless.wire.api.CommitState;
import dev.hitless.wire.api.CommitStatus;
import dev.hitless.wire.api.Notice;
import dev.hitless.wire.api.OperatorGrpc;
import dev.hitless.wire.api.PingRequest;
import dev.hitless.wire.api.Pong;
import dev.hitless.wire.api.Problem;
import dev.hitless.wire.api.ResumeClusterRequest;
import io.grpc.InsecureServerCredentials;
import io.grpc.Metadata;
import io.grpc.Server;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerCredentials;
import io.grpc.ServerInterceptor;
import io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** A gRPC server that answers pings and commits as a test tells it to. */
final class FakeController extends OperatorGrpc.OperatorImplBase implements ServerInterceptor {
  record Received(CommitRequest request, long nanos) {}

  interface Behaviour extends BiConsumer<CommitRequest, StreamObserver<CommitStatus>> {}

  static final Behaviour COMMIT =
      (request, answer) -> {
        answer.onNext(
            CommitStatus.newBuilder()
                .setRequestId(request.getRequestId())
                .setState(CommitState.IN_FORCE)
                .build());
        answer.onCompleted();
      };
  static final Behaviour HANG = (_, _) -> {};

  final Queue<Received> received = new ConcurrentLinkedQueue<>();
  volatile Behaviour behaviour = COMMIT;
  volatile int level;
  volatile boolean ready = true;
  volatile List<String> revoked = List.of();
  volatile List<Boolean> ownsShard = List.of();
  volatile String authorization = "";
  volatile boolean keepsRequestIds;
  volatile Duration clockError = Duration.ZERO;
  volatile Optional<Instant> deadline = Optional.empty();
  volatile Consumer<StreamObserver<Notice>> onResume = _ -> {};

  /** Of the calls that had one in their header. */
  final Queue<String> requestIds = new ConcurrentLinkedQueue<>();

  private final Queue<Runnable> held = new ConcurrentLinkedQueue<>();
  private final Server server;
  private final int port;
  private boolean paused;

  FakeController() {
    this(InsecureServerCredentials.create());
  }

  FakeController(ServerCredentials credentials) {
    server =
        NettyServerBuilder.forAddress(new InetSocketAddress("127.0.0.1", 0), credentials)
            .maxInboundMessageSize(Integer.MAX_VALUE)
            .addService(this)
            .intercept(this)
            .build();
    try {
      port = server.start().getPort();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static Behaviour failWith(Problem.Builder problem) {
    return (_, answer) -> answer.onError(Problems.toException(problem.build()));
  }

  URI address(String scheme) {
    return URI.create(scheme + "://127.0.0.1:" + port);
  }

  synchronized void pause() {
    paused = true;
  }

  synchronized void resume() {
    paused = false;
    held.forEach(Runnable::run);
    held.clear();
  }

  int heldCalls() {
    return held.size();
  }

  void kill() {
    server.shutdownNow();
  }

  @Override
  public void ping(PingRequest request, StreamObserver<Pong> answer) {
    unlessPaused(
        () -> {
          answer.onNext(
              Pong.newBuilder()
                  .setReady(ready)
                  .addAllRevokedCertificates(
                      request.getCertificatesList().stream().filter(revoked::contains).toList())
                  .addAllOwnsShard(ownsShard)
                  .setKeepsRequestIds(keepsRequestIds)
                  .setFormatLevel(level)
                  .setClock(
                      Timestamp.newBuilder()
                          .setSeconds(Instant.now().plus(clockError).getEpochSecond()))
                  .build());
          answer.onCompleted();
        });
  }

  @Override
  public void commit(CommitRequest request, StreamObserver<CommitStatus> answer) {
    received.add(new Received(request, System.nanoTime()));
    unlessPaused(() -> behaviour.accept(request, answer));
  }

  @Override
  public void resumeCluster(ResumeClusterRequest request, StreamObserver<Notice> answer) {
    onResume.accept(answer);
  }

  @Override
  public <Q, R> ServerCall.Listener<Q> interceptCall(
      ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
    Optional.ofNullable(
            headers.get(Metadata.Key.of("authorization", Metadata.ASCII_STRING_MARSHALLER)))
        .ifPresent(header -> authorization = header);
    Optional.ofNullable(
            headers.get(Metadata.Key.of("hitless-request-id", Metadata.ASCII_STRING_MARSHALLER)))
        .ifPresent(requestIds::add);
    Optional.ofNullable(
            headers.get(Metadata.Key.of("hitless-deadline", Metadata.ASCII_STRING_MARSHALLER)))
        .ifPresent(text -> deadline = Optional.of(Instant.parse(text)));
    return next.startCall(call, headers);
  }

  private synchronized void unlessPaused(Runnable work) {
    if (paused) {
      held.add(work);
    } else {
      work.run();
    }
  }
}
