package dev.hitless.client;

import static dev.hitless.client.FakeController.COMMIT;
import static dev.hitless.client.FakeController.HANG;
import static dev.hitless.client.FakeController.failWith;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import dev.hitless.client.FakeController.Behaviour;
import dev.hitless.client.FakeController.Received;
import dev.hitless.client.Outcome.Committed;
import dev.hitless.client.Outcome.Refused;
import dev.hitless.client.Outcome.Unknown;
import dev.hitless.protocol.Feature;
import dev.hitless.protocol.Fingerprints;
import dev.hitless.trust.Authority;
import dev.hitless.wire.api.CommitRequest;
import dev.hitless.wire.api.Problem;
import dev.hitless.wire.api.Problem.Reason;
import io.grpc.Status;
import io.grpc.TlsServerCredentials;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class HitlessClientTest {
  private static final Duration LONG = Duration.ofSeconds(60);
  // Longer than any test, so that no attempt ends by running out of time.
  private static final CommitRequest CHANGE =
      CommitRequest.newBuilder().setTenant("acme").setTimeoutMs(3_600_000).build();

  private final List<FakeController> cluster =
      Stream.generate(FakeController::new).limit(3).toList();
  private final HitlessClient client =
      HitlessClient.connect(
          new ClientSettings(
              cluster.stream().map(each -> each.address("http")).toList(),
              Optional.empty(),
              Optional.empty()));

  @AfterEach
  void stop() {
    client.close();
    cluster.forEach(FakeController::kill);
  }

  @Test
  void commitOutlivesTheControllerThatTookIt() {
    assertSurvives(CHANGE, FakeController::kill);
    assertThat(received().stream().map(each -> each.request().getRequestId()).distinct())
        .singleElement()
        .isNotEqualTo("");
  }

  @Test
  void commitsGoToTheirTenantsOwnerAndFollowIt() {
    cluster.forEach(this::makeOwner);
  }

  @Test
  void aCommitThatItsOwnerTellsToWaitGoesBackThereBeforeItTriesAnother() {
    FakeController owner = makeOwner(cluster.getFirst());
    owner.behaviour = failWith(Problem.newBuilder().setRetryAfterMs(1));

    // A late ping sends an attempt elsewhere, so a crowded machine may need several commits.
    await()
        .atMost(LONG)
        .until(
            () -> {
              owner.received.clear();
              return commitAll(1) > 0 && owner.received.size() == 3;
            });
  }

  @Test
  void aCommitThatWaitsAtAWorkingOwnerIsNotHedged() {
    FakeController owner = makeOwner(cluster.getFirst());
    owner.behaviour =
        (request, answer) ->
            (request.getRequestId().startsWith("slow") ? HANG : COMMIT).accept(request, answer);

    // A stall of the owner is grounds for a hedge, so a crowded machine may need several commits.
    await()
        .atMost(LONG)
        .until(
            () -> {
              var slow = client.commit(CHANGE.toBuilder().setRequestId("slow").build());
              for (long from = System.nanoTime(); System.nanoTime() - from < 600_000_000; ) {
                commitAll(1);
              }
              return !slow.isDone();
            });
  }

  private FakeController makeOwner(FakeController owner) {
    cluster.forEach(each -> each.ownsShard = List.of(each == owner));
    // Without an owner they would go round, and never reach one controller so often in a row.
    for (int inARow = 0; inARow < 50; ) {
      int before = owner.received.size();
      commitAll(1);
      inARow = owner.received.size() > before ? inARow + 1 : 0;
    }
    return owner;
  }

  @Test
  void anEndlessPatienceStopsNeitherItsCallNorAnother() {
    assertThat(client.commit(CHANGE, Duration.ofMillis(Long.MAX_VALUE)))
        .succeedsWithin(LONG)
        .isInstanceOf(Committed.class);

    cluster.forEach(each -> each.behaviour = HANG);
    assertThat(client.commit(CHANGE, Duration.ofMillis(100)))
        .succeedsWithin(LONG)
        .isInstanceOf(Unknown.class);
  }

  @Test
  void commitDoesNotWaitOutAPause() {
    assertSurvives(CHANGE, FakeController::pause);
  }

  @Test
  void commitLeavesAControllerThatAnswersPingsButIsStuck() {
    assertSurvives(CHANGE, _ -> {});
  }

  @Test
  void hugeCommitLeavesAControllerThatIsCutOff() {
    assertSurvives(huge(), controller -> controller.ready = false);
  }

  @Test
  void hugeCommitLeavesAPausedController() {
    assertSurvives(huge(), FakeController::pause);
  }

  @Test
  void largeChangeIsPackedOnlyOnceEveryControllerReadsThat() {
    CommitRequest.Builder large = CHANGE.toBuilder();
    for (int priority = 1; priority <= 1_000; priority++) {
      var rule = large.getPutBuilder().addRulesBuilder().setSwitch("leaf").setPriority(priority);
      rule.getActionBuilder().setDrop(true);
    }
    cluster.forEach(each -> each.level = Feature.PACKED_COMMITS.since() - 1);
    commitAll(1);
    client.commit(large.build()).join();
    assertThat(received()).allMatch(each -> each.request().getPackedCount() == 0);

    cluster.forEach(each -> each.level = Feature.PACKED_COMMITS.since());
    while (received().getLast().request().getPackedCount() == 0) {
      client.commit(large.build()).join();
    }
    assertThat(Fingerprints.of(received().getLast().request()))
        .isEqualTo(Fingerprints.of(large.build()));
  }

  @Test
  void largeCommitIsRepeatedByItsIdAlone() {
    assertSurvives(huge(), FakeController::pause);
    List<CommitRequest> repeats = received().stream().skip(1).map(Received::request).toList();
    assertThat(repeats)
        .allSatisfy(
            repeat -> {
              assertThat(repeat.getSerializedSize()).isLessThan(200);
              assertThat(ByteString.fromHex(repeat.getSameAs())).isEqualTo(Fingerprints.of(huge()));
            });
  }

  @Test
  void largeCommitIsSentWholeAgainIfTheClusterHasLostIt() {
    var wholes = new AtomicInteger();
    Behaviour lost = failWith(Problem.newBuilder().setSendChange(true));
    Behaviour dropped = failWith(Problem.newBuilder());
    behave(
        (request, answer) ->
            (!request.getSameAs().isEmpty()
                    ? lost
                    : wholes.getAndIncrement() == 0 ? dropped : COMMIT)
                .accept(request, answer));
    assertThat(client.commit(huge()).join()).isInstanceOf(Committed.class);
    assertThat(received()).anyMatch(each -> !each.request().getSameAs().isEmpty());
    assertThat(wholes).hasValue(2);
  }

  /** It holds more calls than the budget has hedges, and its pings say that all is well. */
  @Test
  void everyCallLeavesAControllerThatFinishesNoneWhileOthersWork() {
    FakeController stuck = cluster.getFirst();
    await().atMost(LONG).until(() -> isThoughtReady(stuck));
    stuck.behaviour = HANG;
    cluster.stream().skip(1).forEach(each -> each.ready = false);
    await().atMost(LONG).until(() -> cluster.stream().skip(1).noneMatch(this::isThoughtReady));
    var outcomes = Stream.generate(() -> client.commit(CHANGE)).limit(3_000).toList();
    await().atMost(LONG).until(() -> stuck.received.size() > 2_000);

    cluster.forEach(each -> each.ready = true);

    await()
        .atMost(LONG)
        .until(() -> commitAll(1) > 0 && outcomes.stream().allMatch(Future::isDone));
  }

  /** Callers that all wait make no new call, which could earn a hedge or show who works. */
  @Test
  void callsLeaveAStuckControllerThoughNoNewCallIsMade() {
    FakeController stuck = cluster.getFirst();
    await().atMost(LONG).until(() -> isThoughtReady(stuck));
    stuck.behaviour = HANG;
    cluster.stream().skip(1).forEach(each -> each.ready = false);
    await()
        .during(Duration.ofSeconds(1))
        .atMost(LONG)
        .until(() -> cluster.stream().skip(1).noneMatch(this::isThoughtReady));
    var outcomes = Stream.generate(() -> client.commit(CHANGE)).limit(600).toList();
    await().atMost(LONG).until(() -> received().size() >= outcomes.size());

    cluster.forEach(each -> each.ready = true);

    await().atMost(LONG).until(() -> outcomes.stream().allMatch(Future::isDone));
  }

  @Test
  void silentControllerGetsNoCommitsUntilItAnswersAgain() {
    FakeController silent = cluster.getFirst();
    await().atMost(LONG).until(() -> isThoughtReady(silent));
    silent.pause();
    // Pings go one at a time, so once one is held no earlier answer is still on its way.
    await().atMost(LONG).until(() -> silent.heldCalls() > 0 && !isThoughtReady(silent));
    commitAll(100);
    assertThat(silent.received).isEmpty();

    silent.resume();
    await().atMost(LONG).until(() -> commitAll(10) > 0 && !silent.received.isEmpty());
  }

  @Test
  void slowClusterDoesNotGetItsLoadMultiplied() {
    behave(HANG);
    int calls = 3000;
    Stream.generate(() -> client.commit(CHANGE, Duration.ofSeconds(2)))
        .limit(calls)
        .toList()
        .forEach(outcome -> assertThat(outcome.join()).isInstanceOf(Unknown.class));
    assertThat(client.counters().hedges()).isLessThan(calls);
  }

  @Test
  void callsThatPileUpAreRetriedAtABoundedRateAndAllGetThroughInTheEnd() {
    int calls = 1_000;
    behave(failWith(Problem.newBuilder().setRetryAfterMs(20)));
    long began = System.nanoTime();
    var outcomes = Stream.generate(() -> client.commit(CHANGE)).limit(calls).toList();
    int free = RetryBudget.FREE_ATTEMPTS * calls + RetryBudget.MAX_BALANCE;
    await().atMost(LONG).until(() -> received().size() > free + calls);

    int sent = received().size();
    long ticks = Duration.ofNanos(System.nanoTime() - began).toMillis() / Dispatcher.TICK_MS + 1;
    assertThat((long) sent).isLessThanOrEqualTo(free + ticks * RetryBudget.EARNED_PER_TICK);
    behave(COMMIT);
    assertThat(outcomes).allMatch(outcome -> outcome.join() instanceof Committed);
  }

  @Test
  void overloadIsRetriedNoSoonerThanAsked() {
    var refusals = new AtomicInteger(3);
    Behaviour overloaded = failWith(Problem.newBuilder().setRetryAfterMs(200));
    behave(
        (request, answer) ->
            (refusals.getAndDecrement() > 0 ? overloaded : COMMIT).accept(request, answer));
    // With nowhere to hedge to, every attempt is a retry however slow this machine is.
    cluster.stream().skip(1).forEach(FakeController::kill);
    assertThat(client.commit(CHANGE).join()).isInstanceOf(Committed.class);
    List<Received> attempts = received();
    assertThat(attempts.getLast().nanos() - attempts.getFirst().nanos())
        .isGreaterThan(Duration.ofMillis(600).toNanos());
  }

  @Test
  void refusalIsFinal() {
    behave(failWith(Problem.newBuilder().setReason(Reason.TABLE_FULL).setMessage("leaf-1")));
    assertThat(client.commit(CHANGE).join())
        .isInstanceOfSatisfying(
            Refused.class,
            refused -> assertThat(refused.problem().getMessage()).isEqualTo("leaf-1"));
    assertThat(client.counters().retries()).isZero();
  }

  @Test
  void aReusedRequestIdIsARefusalAndIsNotRetried() {
    behave(failWith(Problem.newBuilder().setReason(Reason.REQUEST_ID_REUSED)));
    assertThat(client.commit(CHANGE).join())
        .isInstanceOfSatisfying(
            Refused.class,
            refused ->
                assertThat(refused.problem().getReason()).isEqualTo(Reason.REQUEST_ID_REUSED));
    assertThat(client.counters().retries()).isZero();
  }

  @Test
  void bareStatusIsNeverARefusal() {
    behave((_, answer) -> answer.onError(Status.FAILED_PRECONDITION.asException()));
    assertThat(client.commit(CHANGE, Duration.ofMillis(500)).join())
        .isInstanceOfSatisfying(
            Unknown.class, unknown -> assertThat(unknown.problem().getRequestId()).isNotEmpty());
  }

  @Test
  void denialAfterAnUnansweredAttemptLeavesTheOutcomeUnknown() {
    var first = new AtomicInteger();
    Behaviour revoked = failWith(Problem.newBuilder().setReason(Reason.UNAUTHENTICATED));
    behave(
        (request, answer) ->
            (first.getAndIncrement() == 0 ? HANG : revoked).accept(request, answer));
    assertThat(client.commit(CHANGE).join()).isInstanceOf(Unknown.class);
  }

  /** As when the hedge goes to an older release, which knows fewer fields. */
  @Test
  void unreadableAttemptAfterAnUnansweredOneLeavesTheOutcomeUnknown() {
    var first = new AtomicInteger();
    Behaviour unreadable = failWith(Problem.newBuilder().setReason(Reason.INVALID));
    behave(
        (request, answer) ->
            (first.getAndIncrement() == 0 ? HANG : unreadable).accept(request, answer));
    assertThat(client.commit(CHANGE).join()).isInstanceOf(Unknown.class);
  }

  @Test
  void recordedRefusalEndsACommitWhateverBecameOfEarlierAttempts() {
    var first = new AtomicInteger();
    Behaviour refuse = failWith(Problem.newBuilder().setReason(Reason.INVALID).setRequestId("r"));
    behave(
        (request, answer) ->
            (first.getAndIncrement() == 0 ? HANG : refuse).accept(request, answer));
    assertThat(client.commit(CHANGE).join()).isInstanceOf(Refused.class);
  }

  @Test
  void largeCommitIsSentWholeToAReleaseThatCannotReadARepeatById() {
    var wholes = new AtomicInteger();
    Behaviour unreadable = failWith(Problem.newBuilder().setReason(Reason.INVALID));
    Behaviour dropped = failWith(Problem.newBuilder());
    behave(
        (request, answer) ->
            (!request.getSameAs().isEmpty()
                    ? unreadable
                    : wholes.getAndIncrement() == 0 ? dropped : COMMIT)
                .accept(request, answer));
    assertThat(client.commit(huge()).join()).isInstanceOf(Committed.class);
  }

  @Test
  void closingEndsOpenCommitsAsUnknown() {
    behave(HANG);
    CompletableFuture<Outcome> open = client.commit(CHANGE);
    client.close();
    assertThat(open.join()).isInstanceOf(Unknown.class);
    assertThat(client.commit(CHANGE).join()).isInstanceOf(Unknown.class);
  }

  @Test
  void tokenGoesOnlyToAControllerThatTheAuthorityVouchesFor(@TempDir Path own, @TempDir Path other)
      throws IOException {
    Authority.in(own).issueController("c1", List.of());
    Authority.in(other);
    var secure =
        new FakeController(
            TlsServerCredentials.create(
                own.resolve("c1.pem").toFile(), own.resolve("c1.key").toFile()));
    try (var doubting = trusting(other, secure)) {
      await()
          .atMost(LONG)
          .until(() -> doubting.describeControllers().join().matches("(?s).*(cert|path).*"));
      assertThat(secure.authorization).isEmpty();
    }
    try (var trusting = trusting(own, secure)) {
      assertThat(trusting.commit(CHANGE).join()).isInstanceOf(Committed.class);
      assertThat(secure.authorization).isEqualTo("Bearer secret");
    } finally {
      secure.kill();
    }
  }

  @Test
  void aRunningClientTakesUpAnAuthorityThatIsAddedToItsFile(@TempDir Path old, @TempDir Path next)
      throws IOException {
    Authority.in(old);
    Authority.in(next).issueController("c1", List.of());
    var renewed =
        new FakeController(
            TlsServerCredentials.create(
                next.resolve("c1.pem").toFile(), next.resolve("c1.key").toFile()));
    try (var running = trusting(old, renewed)) {
      await()
          .atMost(LONG)
          .until(() -> running.describeControllers().join().matches("(?s).*(cert|path).*"));

      Files.write(
          Authority.certificateFile(old),
          Files.readAllBytes(Authority.certificateFile(next)),
          StandardOpenOption.APPEND);

      assertThat(running.commit(CHANGE).join()).isInstanceOf(Committed.class);
    } finally {
      renewed.kill();
    }
  }

  private static HitlessClient trusting(Path folder, FakeController controller) {
    return HitlessClient.connect(
        new ClientSettings(
            List.of(controller.address("https")),
            Optional.of(Authority.certificateFile(folder)),
            Optional.of("secret")));
  }

  /** Whichever controller gets the commit first never answers it, and suffers the fault. */
  private void assertSurvives(CommitRequest change, Consumer<FakeController> fault) {
    var taken = new AtomicInteger();
    for (FakeController each : cluster) {
      each.behaviour =
          (request, answer) -> {
            if (taken.getAndIncrement() == 0) {
              fault.accept(each);
            } else {
              COMMIT.accept(request, answer);
            }
          };
    }
    assertThat(client.commit(change).join()).isInstanceOf(Committed.class);
    assertThat(received()).hasSizeGreaterThan(1);
  }

  private static CommitRequest huge() {
    return CHANGE.toBuilder().setSource("x".repeat(5_000_000)).build();
  }

  private void behave(Behaviour behaviour) {
    cluster.forEach(each -> each.behaviour = behaviour);
  }

  private boolean isThoughtReady(FakeController controller) {
    return client.describeControllers().join().contains(controller.address("http") + ": ready");
  }

  private int commitAll(int count) {
    var outcomes = Stream.generate(() -> client.commit(CHANGE)).limit(count).toList();
    outcomes.forEach(outcome -> assertThat(outcome.join()).isInstanceOf(Committed.class));
    return outcomes.size();
  }

  private List<Received> received() {
    return cluster.stream()
        .flatMap(each -> each.received.stream())
        .sorted(Comparator.comparingLong(Received::nanos))
        .toList();
  }
}
