package dev.hitless.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.hitless.protocol.Problems;
import dev.hitless.wire.api.Notice;
import dev.hitless.wire.api.OperatorGrpc;
import dev.hitless.wire.api.Problem;
import dev.hitless.wire.api.Problem.Reason;
import dev.hitless.wire.api.ResumeClusterRequest;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** When a change that is not a commit is sent again, and what is then said of it. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class RepeatedChangeTest {
  private static final Problem.Builder LOST = problem(Reason.UNKNOWN, "no answer in time");
  private static final Problem.Builder NOT_HELD = problem(Reason.CONFLICT, "not held");

  private final FakeController controller = new FakeController();
  private final AtomicInteger attempts = new AtomicInteger();

  @AfterEach
  void stop() {
    controller.kill();
  }

  @Test
  void everyAttemptHasTheSameRequestId() {
    controller.keepsRequestIds = true;

    assertThat(failureAfter(LOST, LOST)).isEmpty();
    assertThat(controller.requestIds).hasSize(3).containsOnly(controller.requestIds.element());
  }

  @Test
  void aClusterThatKeepsNoIdsIsNotAskedAgain() {
    assertThat(failureAfter(LOST, NOT_HELD)).contains(Reason.UNKNOWN);
    assertThat(attempts).hasValue(1);
  }

  @Test
  void anAttemptThatWasNotBegunLeavesNoDoubt() {
    assertThat(failureAfter(problem(Reason.UNKNOWN, "this controller is starting: ..."), NOT_HELD))
        .contains(Reason.CONFLICT);
  }

  @Test
  void aDenialSaysNothingOfAnEarlierAttempt() {
    controller.keepsRequestIds = true;

    assertThat(failureAfter(LOST, problem(Reason.UNAUTHENTICATED, "revoked")))
        .contains(Reason.UNKNOWN);
  }

  @Test
  void aRefusalThatTheLedgerKeepsSpeaksForEveryAttempt() {
    controller.keepsRequestIds = true;

    assertThat(failureAfter(LOST, NOT_HELD.clone().setRequestId("r"))).contains(Reason.CONFLICT);
  }

  /** The first attempt and a ping are never answered, as if a firewall had forgotten them. */
  @Test
  void aCallOnAConnectionThatHasStoppedAnsweringIsSentAgain() {
    controller.keepsRequestIds = true;
    controller.onResume =
        answer -> {
          if (attempts.getAndIncrement() == 0) {
            controller.pause();
          } else {
            answer.onNext(Notice.getDefaultInstance());
            answer.onCompleted();
          }
        };
    var settings =
        new ClientSettings(List.of(controller.address("http")), Optional.empty(), Optional.empty());
    try (var client = HitlessClient.connect(settings)) {
      var answer =
          client.call(
              OperatorGrpc.getResumeClusterMethod(),
              ResumeClusterRequest.getDefaultInstance(),
              Duration.ofHours(1));
      await().atMost(Duration.ofMinutes(1)).until(() -> controller.heldCalls() > 1);
      controller.resume();

      assertThat(answer).succeedsWithin(Duration.ofSeconds(50));
    }
    assertThat(controller.requestIds)
        .hasSizeGreaterThan(1)
        .containsOnly(controller.requestIds.element());
  }

  /** The attempts get these answers in turn, and any further one succeeds. */
  private Optional<Reason> failureAfter(Problem.Builder... problems) {
    controller.onResume =
        answer -> {
          int attempt = attempts.getAndIncrement();
          if (attempt < problems.length) {
            answer.onError(Problems.toException(problems[attempt].build()));
          } else {
            answer.onNext(Notice.getDefaultInstance());
            answer.onCompleted();
          }
        };
    var settings =
        new ClientSettings(List.of(controller.address("http")), Optional.empty(), Optional.empty());
    try (var client = HitlessClient.connect(settings)) {
      return client
          .call(
              OperatorGrpc.getResumeClusterMethod(),
              ResumeClusterRequest.getDefaultInstance(),
              Duration.ofMinutes(2))
          .handle((_, failure) -> Optional.ofNullable((CallFailure) failure))
          .join()
          .map(failure -> failure.problem().getReason());
    }
  }

  private static Problem.Builder problem(Reason reason, String message) {
    return Problem.newBuilder().setReason(reason).setMessage(message);
  }
}
