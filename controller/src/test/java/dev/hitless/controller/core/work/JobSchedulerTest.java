package dev.hitless.controller.core.work;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hitless.controller.core.event.CoreCounters;
import dev.hitless.controller.core.event.Effect;
import dev.hitless.controller.core.event.Event;
import dev.hitless.controller.core.event.Outbox;
import dev.hitless.knownbug.KnownBug;
import dev.hitless.policy.TenantId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class JobSchedulerTest {
  private final Outbox out = new Outbox();
  private final JobScheduler jobScheduler = new JobScheduler(out);
  private final Deque<Event.Computed> running = new ArrayDeque<>();
  private final List<String> finished = new ArrayList<>();
  private boolean wanted = true;

  private void submit(String token, String tenant) {
    jobScheduler.submit(
        new JobScheduler.Job<>(
            token, new TenantId(tenant), () -> wanted, () -> token + " " + tenant, finished::add));
    flush();
  }

  private void flush() {
    jobScheduler.flush();
    out.drain().forEach(effect -> running.add(((Effect.Compute) effect).run()));
  }

  private void finishOldest() {
    Event.Computed done = running.remove();
    jobScheduler.onComputed(done.id(), done.result());
    flush();
  }

  @Test
  void oneTokenLeavesThreadsForOthersAndOneTenantLeavesSomeOfItsTokens() {
    for (int i = 0; i < 100; i++) {
      submit("greedy", "a");
    }
    for (int i = 0; i < 100; i++) {
      submit("greedy", "t" + i);
    }
    submit("modest", "b");
    assertThat(running)
        .extracting(Event.Computed::result)
        .containsExactly("greedy a", "greedy t0", "modest b");
  }

  @Test
  void twoTokensLeaveAThreadForOthers() {
    keepBusy("first", "second");
    submit("modest", "b");
    assertThat(running).extracting(Event.Computed::result).contains("modest b");
  }

  @Test
  void threeTokensLeaveAThreadForOthers() {
    keepBusy("first", "second", "third");
    submitWithAttempt("modest", true);
    finishNewest();
    assertThat(finished).containsExactly("modest briefly");
    assertThat(running).hasSize(JobScheduler.THREADS);
  }

  @Test
  void aLongJobIsAttemptedOnceAndKeepsItsPlace() {
    keepBusy("first", "second", "third");
    submitWithAttempt("long", false);
    submitWithAttempt("modest", true);
    assertThat(running).hasSize(JobScheduler.THREADS + 1);
    finishNewest();
    finishNewest();
    assertThat(finished).containsExactly("modest briefly");
    assertThat(running).hasSize(JobScheduler.THREADS);

    finishOldest();
    assertThat(running.getLast().result()).isEqualTo("long");
  }

  @Test
  void norDoThreeTokensHoldUpALongJob() {
    keepBusy("first", "second", "third");
    submitWithAttempt("long", false);
    finishNewest();

    KnownBug.shows(
        "3-A5",
        "running",
        () -> assertThat(running).as("running").anyMatch(job -> "long".equals(job.result())));
  }

  @Test
  void aJobWhoseTurnComesDuringItsAttemptFinishesOnce() {
    keepBusy("first", "second", "third");
    submitWithAttempt("modest", true);
    while (!running.isEmpty()) {
      finishOldest();
    }
    assertThat(finished).filteredOn(each -> each.startsWith("modest")).containsExactly("modest");
  }

  private void submitWithAttempt(String token, boolean isBrief) {
    jobScheduler.submit(
        new JobScheduler.Job<>(
            token,
            new TenantId("b"),
            () -> wanted,
            () -> {},
            () -> token,
            Optional.of(() -> Optional.of(token + " briefly").filter(_ -> isBrief)),
            finished::add));
    flush();
  }

  private void finishNewest() {
    running.addFirst(running.removeLast());
    finishOldest();
  }

  private void keepBusy(String... tokens) {
    for (String token : tokens) {
      submit(token, token + "-1");
      submit(token, token + "-2");
    }
  }

  @Test
  void whenAllThreadsAreBusyANewcomerWaitsOneTurnOfEachToken() {
    for (int i = 0; i < 300; i++) {
      submit("greedy" + i % 3, "t" + i);
    }
    submit("modest", "b");
    while (!finished.contains("modest b")) {
      finishOldest();
    }
    assertThat(finished).hasSizeLessThanOrEqualTo(JobScheduler.THREADS + 3 + 1);
  }

  @Test
  void whatIsNoLongerWantedIsNeitherBegunNorHeard() {
    submit("token", "a");
    submit("token", "a");
    wanted = false;
    finishOldest();
    assertThat(running).isEmpty();
    assertThat(finished).isEmpty();
  }

  @Test
  void whatIsNoLongerWantedIsLetGoBeforeItsTurn() {
    submit("token", "a");
    submit("token", "a");
    wanted = false;
    out.advanceTo(1_000);
    flush();
    assertThat(out.counters().get(CoreCounters.Name.JOBS_DROPPED)).isOne();
  }

  @Test
  void aJobThatFailsIsABrokenInvariant() {
    submit("token", "a");
    var failure = new IllegalArgumentException();
    assertThatThrownBy(() -> jobScheduler.onComputed(running.remove().id(), failure))
        .hasCause(failure);
  }
}
