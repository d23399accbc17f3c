package dev.hitless.cli;

import static dev.hitless.cli.Finished.inProcess;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.wire.api.CancelCommitRequest;
import dev.hitless.wire.api.Cancellation;
import dev.hitless.wire.api.Cancellations;
import dev.hitless.wire.api.OperatorGrpc;
import dev.hitless.wire.api.PingRequest;
import dev.hitless.wire.api.Pong;
import dev.hitless.wire.api.QueuePage;
import dev.hitless.wire.api.QueueRequest;
import dev.hitless.wire.api.QueuedCommit;
import io.grpc.Server;
import io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.StreamObserver;
import java.io.File;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A command exits with 0 only if it did what was asked. */
class TrueExitCodesTest {
  private static final String WAITING = "règle";

  @TempDir private Path scratch;
  private final List<String> cancelled = new CopyOnWriteArrayList<>();
  private Server server;
  private String address;

  @BeforeEach
  void serve() throws IOException {
    server =
        NettyServerBuilder.forAddress(new InetSocketAddress("127.0.0.1", 0))
            .addService(new Controllers())
            .build()
            .start();
    address = "http://127.0.0.1:" + server.getPort();
  }

  @AfterEach
  void stop() {
    server.shutdownNow();
  }

  @Test
  void anIdMayBeginWithAnAt() {
    inProcess("cancel", "shop", "@@deploy", "--controller", address).succeeded();

    assertThat(cancelled).containsOnly("@@deploy");
  }

  @Test
  void anIdThatTheLocaleHasSpoiltIsNotSent() {
    assertThat(
            inProcess("cancel", "shop", "r%c%<cgle".formatted(0xFFFD), "--controller", address)
                .exitedWith(2))
        .contains("LC_ALL");
    assertThat(cancelled).isEmpty();
  }

  @Test
  void cancellingAllSaysThatARollbackStays() {
    assertThat(inProcess("cancel", "shop", "--all", "--controller", address).exitedWith(3))
        .contains("hitless confirm shop");
  }

  @Test
  void outputThatCannotBeWrittenIsAFailure() throws Exception {
    Process process =
        queueInAsciiLocale()
            .redirectOutput(new File("/dev/full"))
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start();

    assertThat(process.waitFor()).isEqualTo(7);
  }

  @Test
  void outputIsUtf8InAnyLocale() {
    assertThat(Finished.run(queueInAsciiLocale(), scratch).succeeded()).contains(WAITING);
  }

  private ProcessBuilder queueInAsciiLocale() {
    String java = ProcessHandle.current().info().command().orElseThrow();
    var command =
        new ProcessBuilder(java, Hitless.class.getName(), "queue", "--controller", address);
    command.environment().put("CLASSPATH", System.getProperty("java.class.path"));
    command.environment().put("LC_ALL", "C");
    return command;
  }

  private final class Controllers extends OperatorGrpc.OperatorImplBase {
    @Override
    public void ping(PingRequest request, StreamObserver<Pong> answer) {
      reply(answer, Pong.getDefaultInstance());
    }

    @Override
    public void cancelCommit(CancelCommitRequest request, StreamObserver<Cancellation> answer) {
      cancelled.add(request.getRequestId());
      reply(answer, Cancellation.newBuilder().setResult(Cancellation.Result.CANCELLED).build());
    }

    @Override
    public void cancelQueued(QueueRequest request, StreamObserver<Cancellations> answer) {
      reply(answer, Cancellations.getDefaultInstance());
    }

    @Override
    public void listQueue(QueueRequest request, StreamObserver<QueuePage> answer) {
      var commit = QueuedCommit.newBuilder().setTenant("shop");
      reply(
          answer,
          QueuePage.newBuilder()
              .addCommits(commit.setRequestId(WAITING))
              .addCommits(commit.setRequestId("unconfirmed-2-7"))
              .build());
    }

    private static <T> void reply(StreamObserver<T> answer, T message) {
      answer.onNext(message);
      answer.onCompleted();
    }
  }
}
