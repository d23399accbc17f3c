package dev.hitless.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.wire.api.CommitRequest;
import dev.hitless.wire.api.Notice;
import dev.hitless.wire.api.OperatorGrpc;
import dev.hitless.wire.api.Problem;
import dev.hitless.wire.api.ResumeClusterRequest;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class DeadlineTest {
  private static final Duration HOUR = Duration.ofHours(1);

  @Test
  void aCommitCarriesTheEndOfItsTimeoutOnItsControllersClock() {
    assertHasAnHour(
        client -> client.commit(CommitRequest.newBuilder().setTimeoutMs(3_600_000).build()).join());
  }

  @Test
  void anotherChangeCarriesTheEndOfItsCallersPatience() {
    var request = ResumeClusterRequest.getDefaultInstance();
    assertHasAnHour(
        client -> client.call(OperatorGrpc.getResumeClusterMethod(), request, HOUR).join());
  }

  /** Ten megabytes may take 76 s on their way, and are first given 5. */
  @Test
  void aLargeCommitThatHasExpiredOnItsWayIsGivenAsLongAsAControllerAllows() {
    var controller = new FakeController();
    var isFirst = new AtomicBoolean(true);
    var problem = Problem.newBuilder().setReason(Problem.Reason.UNKNOWN);
    controller.behaviour =
        (request, answer) -> {
          if (!request.getSameAs().isEmpty()) {
            FakeController.failWith(problem.clone().setSendChange(true)).accept(request, answer);
          } else if (!isFirst.getAndSet(false)) {
            FakeController.COMMIT.accept(request, answer);
          }
        };
    var settings =
        new ClientSettings(List.of(controller.address("http")), Optional.empty(), Optional.empty());
    var large = CommitRequest.newBuilder().setTimeoutMs(1).setSource("x".repeat(10_000_000));
    Instant began = Instant.now();
    try (var client = HitlessClient.connect(settings)) {
      assertThat(client.commit(large.build(), HOUR).join()).isInstanceOf(Outcome.Committed.class);
    } finally {
      controller.kill();
    }
    assertThat(controller.deadline.orElseThrow()).isAfter(began.plusSeconds(76));
  }

  private static void assertHasAnHour(Consumer<HitlessClient> change) {
    var controller = new FakeController();
    controller.clockError = Duration.ofDays(3);
    controller.onResume =
        answer -> {
          answer.onNext(Notice.getDefaultInstance());
          answer.onCompleted();
        };
    var settings =
        new ClientSettings(List.of(controller.address("http")), Optional.empty(), Optional.empty());
    try (var client = HitlessClient.connect(settings)) {
      change.accept(client);
    } finally {
      controller.kill();
    }
    Instant expected = Instant.now().plus(controller.clockError).plus(HOUR);
    assertThat(controller.deadline.orElseThrow())
        .isBetween(expected.minusSeconds(300), expected.plusSeconds(300));
  }

  @Test
  void aSlowPongMovesNoDeadlineButAClockThatIsSetDoes() {
    var clock = new ControllerClock();
    long second = Duration.ofSeconds(1).toNanos();
    clock.onPong(Instant.ofEpochSecond(100), 0, 1_000);

    clock.onPong(Instant.ofEpochSecond(105), second, 9 * second);
    assertThat(clock.after(Duration.ZERO, 10 * second)).hasValue(Instant.ofEpochSecond(110));

    clock.onPong(Instant.ofEpochSecond(500), 10 * second, 11 * second);
    assertThat(clock.after(Duration.ZERO, 12 * second)).hasValue(Instant.ofEpochSecond(502));

    clock.onPong(Instant.ofEpochSecond(50), 12 * second, 13 * second);
    assertThat(clock.after(Duration.ZERO, 14 * second)).hasValue(Instant.ofEpochSecond(52));
  }
}
