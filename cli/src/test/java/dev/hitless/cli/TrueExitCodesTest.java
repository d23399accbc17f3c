package dev.hitless.cli;

import static dev.hitless.cli.Finished.inProcess;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.protocol.Problems;
import dev.hitless.wire.api.CancelCommitRequest;
import dev.hitless.wire.api.Cancellation;
import dev.hitless.wire.api.Cancellations;
import dev.hitless.wire.api.CommitStatus;
import dev.hitless.wire.api.GetCommitRequest;
import dev.hitless.wire.api.GetHistoryRequest;
import dev.hitless.wire.api.GetTenantRequest;
import dev.hitless.wire.api.OperatorGrpc;
import dev.hitless.wire.api.PingRequest;
import dev.hitless.wire.api.Pong;
import dev.hitless.wire.api.Problem;
import dev.hitless.wire.api.QueuePage;
import dev.hitless.wire.api.QueueRequest;
import dev.hitless.wire.api.TenantHistory;
import dev.hitless.wire.api.TenantPolicy;
import dev.hitless.wire.api.VersionInfo;
import io.grpc.Server;
import io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.StreamObserver;
import java.io.File;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A command exits with 0 only if it did what was asked. */
class TrueExitCodesTest {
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
        queue()
            .redirectOutput(new File("/dev/full"))
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start();

    assertThat(process.waitFor()).isEqualTo(7);
  }

  @Test
  void cancellingAllSaysSoBetweenTheRollbacksAttemptsToo() {
    assertThat(inProcess("cancel", "mall", "--all", "--controller", address).exitedWith(3))
        .contains("hitless confirm mall");
  }

  @Test
  void aTenantIsShownThoughItsLastRequestIdIsForgotten() {
    assertThat(inProcess("status", "shop", "--controller", address).succeeded())
        .contains("version 5", "version 4");
  }

  private ProcessBuilder queue() {
    String java = ProcessHandle.current().info().command().orElseThrow();
    var command =
        new ProcessBuilder(java, Hitless.class.getName(), "queue", "--controller", address);
    command.environment().put("CLASSPATH", System.getProperty("java.class.path"));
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
      var page = QueuePage.newBuilder();
      if (request.getTenant().equals("shop")) {
        page.addCommitsBuilder().setTenant("shop").setRequestId("unconfirmed-2-7");
      }
      reply(answer, page.build());
    }

    @Override
    public void getTenant(GetTenantRequest request, StreamObserver<TenantPolicy> answer) {
      var policy = TenantPolicy.newBuilder().setTenant(request.getTenant());
      if (request.getTenant().equals("mall")) {
        policy.getConfirmByBuilder().setSeconds(1);
      }
      reply(answer, policy.setVersion(5).setInForceVersion(4).build());
    }

    @Override
    public void getHistory(GetHistoryRequest request, StreamObserver<TenantHistory> answer) {
      var latest = VersionInfo.newBuilder().setVersion(5).setRequestId("old");
      reply(answer, TenantHistory.newBuilder().addVersions(latest).build());
    }

    @Override
    public void getCommit(GetCommitRequest request, StreamObserver<CommitStatus> answer) {
      answer.onError(
          Problems.toException(Problem.newBuilder().setReason(Problem.Reason.NOT_FOUND).build()));
    }

    private static <T> void reply(StreamObserver<T> answer, T message) {
      answer.onNext(message);
      answer.onCompleted();
    }
  }
}
