package dev.hitless.controller.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.controller.core.event.CallId;
import dev.hitless.controller.core.event.CoreCounters;
import dev.hitless.controller.core.event.Event;
import dev.hitless.ledger.state.Ownership;
import dev.hitless.policy.Change;
import dev.hitless.policy.TenantId;
import dev.hitless.wire.ledger.Provenance;
import dev.hitless.wire.peer.Answer;
import dev.hitless.wire.peer.Call;
import dev.hitless.wire.peer.Stage;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class QueueTest extends ThreeSwitches {
  @Test
  void tenantsThatQueueForADeadSwitchAreShedBeforeTheOthers() {
    bench.disconnect(CORE);
    List<TenantId> neighbours = neighbours(4);
    var flood = new Change.Builder().put(CORE, rule(1));
    for (TenantId id : neighbours) {
      for (int queued = 0; queued < 900; queued++) {
        submit(call(flood, Stage.COMMITTED).setTenant(id.value()));
      }
    }
    CallId shed = submit(call(flood, Stage.COMMITTED).setTenant(neighbours.getLast().value()));

    assertThat(bench.await(shed).getUndecided().getRetryAfterMs()).isPositive();
    Answer bystander = commit(new Change.Builder().put(EAST, rule(2)), Stage.IN_FORCE);
    assertThat(bystander.getCommitted().getVersion()).isEqualTo(2);
  }

  @Test
  void oneTenantMayQueueAThousandCommitsAndNoMore() {
    bench.disconnect(CORE);
    var change = new Change.Builder().put(CORE, rule(2));
    List<CallId> queued =
        Stream.generate(() -> submit(call(change, Stage.COMMITTED))).limit(1_001).toList();
    bench.run(100);

    assertThat(queued.stream().filter(bench::isAnswered)).containsExactly(queued.getLast());
    assertThat(bench.await(queued.getLast()).getUndecided().getRetryAfterMs()).isPositive();
  }

  @Test
  void aBurstWaitsInTheQueueAndNotAtTheClients() {
    List<CallId> burst =
        IntStream.range(0, 3_000)
            .mapToObj(
                number ->
                    submit(call(new Change.Builder(), Stage.COMMITTED).setTenant("t" + number)))
            .toList();

    assertThat(burst.stream().map(bench::await)).allMatch(Answer::hasCommitted);
  }

  @Test
  void commitsOfManyTenantsThatWaitForADeadSwitchShutOutNoOtherTenantOfTheirToken() {
    bench.disconnect(CORE);
    var blocked = new Change.Builder().put(CORE, rule(1));
    for (TenantId id : neighbours(7_000)) {
      submit(call(blocked, Stage.COMMITTED).setTenant(id.value()).setTimeoutMs(3_600_000));
    }
    bench.run(20);

    assertThat(bench.controllers.values().stream().mapToInt(each -> each.activity().calls()).sum())
        .isEqualTo(2_000);
    assertThat(commit(new Change.Builder().put(EAST, rule(2)), Stage.IN_FORCE).hasCommitted())
        .isTrue();
  }

  @Test
  void aTokenThatFillsTheMemoryGivesWayToAnother() {
    List<CallId> flood = neighbours(7_000).stream().map(id -> submit(empty(id, "greedy"))).toList();
    CallId modest = submit(empty(ACME, "modest"));

    assertThat(bench.await(modest).hasCommitted()).isTrue();
    List<Answer> answered = flood.stream().filter(bench::isAnswered).map(bench::await).toList();
    assertThat(answered.stream().filter(Answer::hasCommitted)).hasSizeLessThan(500);
    assertThat(answered.stream().filter(Answer::hasUndecided))
        .hasSize(1_001)
        .allMatch(answer -> answer.getUndecided().getRetryAfterMs() <= 1_000);
  }

  @Test
  void aQuietTenantDoesNotWaitForTheRoundOfThoseThatFlood() {
    List<TenantId> flooding = neighbours(900);
    for (int step = 0; step < 60; step++) {
      for (int i = 0; i < 300; i++) {
        submit(empty(flooding.get((step * 300 + i) % flooding.size()), "shared"));
      }
      bench.run(1);
    }
    long begunBefore = wavesBegun();

    assertThat(bench.await(submit(empty(ACME, "shared"))).hasCommitted()).isTrue();
    assertThat(wavesBegun() - begunBefore).isLessThan(flooding.size() / 2);
  }

  @Test
  void recordsThatAnElectionHoldsUpAreNotAllProposedAgain() {
    bench.recordsHeldUntilMs = bench.nowMs() + 900;

    assertThat(neighbours(140).stream().map(id -> submit(empty(id, "shared"))).toList())
        .allMatch(id -> bench.await(id).hasCommitted());
    assertThat(bench.total(CoreCounters.Name.RECORDS_PROPOSED_AGAIN)).isLessThan(50);
  }

  @Test
  void recordsThatAreLostAreAllProposedAgainOnceOneHasPassedThem() {
    bench.recordsLostUntilMs = bench.nowMs() + 100;
    List<CallId> lost = neighbours(140).stream().map(id -> submit(empty(id, "shared"))).toList();

    bench.run(700);

    assertThat(lost).allMatch(bench::isAnswered);
  }

  @Test
  void aPauseIsNotOverload() {
    List<TenantId> tenants = neighbours(200);
    tenants.subList(0, 100).forEach(id -> submit(empty(id, "shared")));
    bench.run(2);
    bench.tellAll(new Event.Lagged(5_000));

    assertThat(tenants.subList(100, 200).stream().map(id -> submit(empty(id, "shared"))).toList())
        .allMatch(id -> bench.await(id).hasCommitted());
  }

  @Test
  void aCommitThatTheQueueWouldMakeLateIsTurnedAwayAndNotRefused() {
    List<CallId> hasty =
        neighbours(3_000).stream().map(id -> submit(empty(id, "shared").setTimeoutMs(40))).toList();

    assertThat(hasty.stream().map(bench::await))
        .noneMatch(Answer::hasRefused)
        .anyMatch(Answer::hasCommitted)
        .anyMatch(Answer::hasUndecided);
  }

  @Test
  void aCommitThatOnceWaitedForASwitchIsNotRefusedForThatWhileItWaitsForItsTurn() {
    bench.disconnect(CORE);
    var change = new Change.Builder().put(CORE, rule(2));
    CallId blocked = submit(call(change, Stage.COMMITTED).setTimeoutMs(100));
    for (int more = 0; more < 2; more++) {
      submit(call(change, Stage.COMMITTED));
    }
    bench.run(10);
    neighbours(5_000).forEach(id -> submit(empty(id, "")));
    bench.run(5);
    bench.connect(CORE);

    assertThat(bench.await(blocked).hasRefused()).isFalse();
  }

  @Test
  void aCommitThatLostMuchOfItsTimeInTheQueueIsNotRefusedForASwitchThatIsAwayForTheRest() {
    neighbours(3_000).forEach(id -> submit(empty(id, "")));
    bench.run(5);
    bench.disconnect(CORE);
    Call.Builder late =
        call(new Change.Builder().put(CORE, rule(2)), Stage.COMMITTED).setTimeoutMs(100);

    assertThat(bench.await(submit(late)).hasUndecided()).isTrue();
    bench.run(1_000);
    assertThat(bench.await(submit(late)).hasRefused()).isTrue();
  }

  @Test
  void aCommitThatItsOwnTenantsSlowWavesWouldMakeLateIsTurnedAwayAndNotRefused() {
    bench.controllers.keySet().forEach(id -> bench.lag(id, 1_000));
    var sent = new ArrayList<CallId>();
    for (int number = 0; number < 20; number++) {
      var change = new Change.Builder().put(EAST, rule(2 + number));
      sent.add(submit(call(change, Stage.COMMITTED).setTimeoutMs(4_000)));
      bench.run(500);
    }

    assertThat(sent.stream().map(bench::await)).anyMatch(Answer::hasCommitted);
    assertThat(bench.records).noneMatch(record -> record.getTenant().getRefusalsCount() > 0);
  }

  private long wavesBegun() {
    return bench.records.stream().filter(record -> record.getTenant().hasBegin()).count();
  }

  private Call.Builder empty(TenantId id, String token) {
    return call(new Change.Builder(), Stage.COMMITTED)
        .setTenant(id.value())
        .setProvenance(Provenance.newBuilder().setAuthor(token));
  }

  /** Tenants with the same owner as acme. */
  private List<TenantId> neighbours(int count) {
    Ownership ownership = bench.ledger().ownership();
    return Stream.iterate(0, number -> number + 1)
        .map(number -> new TenantId("flood-" + number))
        .filter(id -> ownership.owners().get(ownership.shardOf(id)).equals(owner()))
        .limit(count)
        .toList();
  }
}
