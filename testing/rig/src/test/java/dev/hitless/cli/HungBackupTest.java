package dev.hitless.cli;

import static dev.hitless.cli.Finished.inProcess;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.protocol.Problems;
import dev.hitless.wire.api.BackUpRequest;
import dev.hitless.wire.api.Backup;
import dev.hitless.wire.api.PingRequest;
import dev.hitless.wire.api.Pong;
import dev.hitless.wire.api.Problem;
import io.grpc.Server;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class HungBackupTest {
  private final AtomicBoolean hasHung = new AtomicBoolean();

  @Test
  @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aBackupLeavesAControllerThatAnswersAndIsNoLongerReady(@TempDir Path folder)
      throws IOException {
    Server first = new Controller().serve();
    Server next = new Controller().serve();
    Server last = new Controller().serve();
    try {
      // One is passed over if its ping is late, as a cold client's first may be.
      String all =
          Stream.of(first, next, last).map(FakeControllers::addressOf).collect(joining(","));

      var ended = inProcess("backup", "--to", folder.toString(), "--controller", all);

      assertThat(ended.exitedWith(3)).contains("the next was asked");
    } finally {
      first.shutdownNow();
      next.shutdownNow();
      last.shutdownNow();
    }
  }

  /** The disk of the first that is asked for a backup hangs. */
  private final class Controller extends FakeControllers {
    private volatile boolean hangs;

    @Override
    public void ping(PingRequest request, StreamObserver<Pong> answer) {
      reply(answer, Pong.newBuilder().setReady(!hangs).build());
    }

    @Override
    public void backUp(BackUpRequest request, StreamObserver<Backup> answer) {
      hangs |= !hasHung.getAndSet(true);
      if (!hangs) {
        var refusal = Problem.newBuilder().setReason(Problem.Reason.QUOTA);
        answer.onError(Problems.toException(refusal.setMessage("the next was asked").build()));
      }
    }
  }
}
