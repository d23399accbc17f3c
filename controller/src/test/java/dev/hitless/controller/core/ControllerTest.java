package dev.hitless.controller.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.controller.event.CallId;
import dev.hitless.controller.event.Counters;
import dev.hitless.ledger.state.ControllerId;
import dev.hitless.ledger.state.Ownership;
import dev.hitless.ledger.state.Tenant;
import dev.hitless.policy.Action;
import dev.hitless.policy.Attachment;
import dev.hitless.policy.Change;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.LiveSlice;
import dev.hitless.policy.Match;
import dev.hitless.policy.Rule;
import dev.hitless.policy.SwitchId;
import dev.hitless.policy.TenantId;
import dev.hitless.policy.Version;
import dev.hitless.protocol.PackedChanges;
import dev.hitless.wire.ledger.AdminRecord;
import dev.hitless.wire.ledger.Refusal;
import dev.hitless.wire.peer.Answer;
import dev.hitless.wire.peer.Call;
import dev.hitless.wire.peer.Stage;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ControllerTest {
  private static final SwitchId WEST = new SwitchId("west");
  private static final SwitchId CORE = new SwitchId("core");
  private static final SwitchId EAST = new SwitchId("east");
  private static final TenantId ACME = new TenantId("acme");
  private static final Attachment HOST = new Attachment(1, 10, Attachment.NO_MAC);

  private final Bench bench =
      new Bench(
          new Fabric.Builder()
              .add(WEST, 100, false)
              .add(CORE, 100, false)
              .add(EAST, 100, false)
              .build());
  private int requests;

  @BeforeEach
  void createTenant() {
    Answer first =
        commit(
            new Change.Builder().put(WEST, HOST).put(CORE, rule(1)).put(EAST, HOST),
            Stage.COLLECTED);
    assertThat(first.getCommitted().getVersion()).isEqualTo(1);
    bench.run(100);
    bench.agents.values().forEach(agent -> agent.writes.clear());
  }

  private static Rule rule(int priority) {
    return new Rule(priority, Match.ALL, Action.DROP);
  }

  private Call.Builder call(Change.Builder change, Stage wait) {
    return Call.newBuilder()
        .setTenant(ACME.value())
        .setRequestId("r" + ++requests)
        .setChange(PackedChanges.pack(change.build(false)))
        .setTimeoutMs(5_000)
        .setWait(wait);
  }

  private CallId submit(Call.Builder call) {
    return bench.call(
        bench.controllers.keySet().stream()
            .filter(id -> !id.equals(owner()))
            .findFirst()
            .orElseThrow(),
        call);
  }

  private Answer commit(Change.Builder change, Stage wait) {
    return bench.await(submit(call(change, wait)));
  }

  private ControllerId owner() {
    Ownership map = bench.ledger().ownership();
    return map.owners().get(map.shardOf(ACME));
  }

  private Tenant acme() {
    return bench.ledger().tenantOrUnborn(ACME);
  }

  private void assertSettles() {
    bench.runUntil(() -> !acme().isUnfinished());
    bench.run(200);
    bench.agents.forEach(
        (id, agent) -> {
          assertThat(agent.slices.getOrDefault(acme().number().value(), LiveSlice.ABSENT))
              .isEqualTo(acme().sliceOn(id));
          assertThat(acme().sliceOn(id).isTidy()).isTrue();
        });
  }

  @Test
  void tenantsThatQueueForADeadSwitchAreShedBeforeTheOthers() {
    bench.disconnect(CORE);
    Ownership map = bench.ledger().ownership();
    List<TenantId> neighbours =
        IntStream.range(0, 100)
            .mapToObj(number -> new TenantId("flood-" + number))
            .filter(id -> map.owners().get(map.shardOf(id)).equals(owner()))
            .limit(4)
            .toList();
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
  void aFloodFromManyTenantsIsShedUntilItIsOver() {
    Function<Integer, CallId> send =
        number -> submit(call(new Change.Builder(), Stage.COMMITTED).setTenant("t" + number));
    List<CallId> flood = IntStream.range(0, 3_000).boxed().map(send).toList();

    assertThat(flood.stream().map(bench::await).filter(Answer::hasUndecided)).hasSize(2_615);
    assertThat(bench.await(send.apply(2_999)).hasCommitted()).isTrue();
  }

  @Test
  void shardsAreSpreadOverAllControllers() {
    bench
        .controllers
        .keySet()
        .forEach(
            id ->
                assertThat(Collections.frequency(bench.ledger().ownership().owners(), id))
                    .isEqualTo(20));
  }

  @Test
  void aSwitchWhoseSliceDoesNotChangeIsNotWrittenTo() {
    assertThat(
            commit(new Change.Builder().put(WEST, rule(2)), Stage.COLLECTED)
                .getCommitted()
                .getStage())
        .isEqualTo(Stage.COLLECTED);

    assertThat(bench.agent(CORE).writes).isEmpty();
    assertThat(bench.agent(EAST).writes).hasSize(1);
    assertSettles();
  }

  @Test
  void aRequestIdCommitsOnceWhoeverIsAsked() {
    Call.Builder call =
        call(new Change.Builder().put(CORE, rule(2)), Stage.IN_FORCE).setBaseVersion(1);
    List<CallId> hedged =
        bench.controllers.keySet().stream().map(id -> bench.call(id, call)).toList();

    hedged.forEach(id -> assertThat(bench.await(id).getCommitted().getVersion()).isEqualTo(2));
    assertThat(bench.await(submit(call)).getCommitted().getVersion()).isEqualTo(2);
    assertThat(bench.await(submit(call.setRequestId("other"))).getRefused().getReason())
        .isEqualTo(Refusal.Reason.CONFLICT);
  }

  @Test
  void aNewOwnerFinishesAnOpenWaveAndSendsNothingWhole() {
    CallId id = submit(call(new Change.Builder().put(CORE, rule(2)), Stage.IN_FORCE));
    bench.runUntil(() -> acme().open().isPresent());
    bench.kill(owner());

    assertThat(bench.await(id).getCommitted().getStage()).isEqualTo(Stage.IN_FORCE);
    assertThat(bench.total(Counters.Name.ENTRIES_SENT_WHOLE)).isZero();
    assertSettles();
  }

  @Test
  void aNewOwnerDoesNotTakeBackThatAVersionIsInForce() {
    commit(new Change.Builder().put(CORE, rule(2)), Stage.IN_FORCE);
    bench.disconnect(EAST);
    bench.kill(owner());
    var status = Call.newBuilder().setKind(Call.Kind.STATUS).setTenant(ACME.value());
    CallId first = bench.call(bench.controllers.firstKey(), status);
    assertThat(bench.await(first).hasUndecided()).isTrue();

    bench.connect(EAST);
    assertThat(bench.await(submit(status)).getCommitted().getInForceVersion()).isEqualTo(2);
  }

  @Test
  void theDoubtLastsAsLongAsTheEdgeIsSilentAndNamesIt() {
    commit(new Change.Builder().put(CORE, rule(2)), Stage.IN_FORCE);
    bench.disconnect(EAST);
    bench.kill(owner());
    bench.run(35_000);

    var status = Call.newBuilder().setKind(Call.Kind.STATUS).setTenant(ACME.value());
    assertThat(bench.await(submit(status)).getUndecided().getPendingSwitchesList())
        .containsExactly("east");
    Answer later = commit(new Change.Builder().put(CORE, rule(3)), Stage.COMMITTED);
    assertThat(later.getCommitted().getVersion()).isEqualTo(3);
  }

  @Test
  void anOwnerThatOutlivesAStalledEdgeLeavesItsSuccessorInNoDoubt() {
    bench.agent(EAST).connected = false;
    commit(new Change.Builder().put(CORE, rule(2)), Stage.COMMITTED);
    bench.run(2_000);
    bench.kill(owner());
    bench.run(2_000);

    var status = Call.newBuilder().setKind(Call.Kind.STATUS).setTenant(ACME.value());
    assertThat(bench.await(submit(status)).getCommitted().getInForceVersion()).isEqualTo(1);
    bench.connect(EAST);
    assertSettles();
    assertThat(bench.await(submit(status)).getCommitted().getInForceVersion()).isEqualTo(2);
  }

  @Test
  void aCommitThatNeedsADeadSwitchIsRefusedByNameAndOvertaken() {
    bench.disconnect(CORE);
    CallId stuck = submit(call(new Change.Builder().put(CORE, rule(2)), Stage.IN_FORCE));

    assertThat(
            commit(new Change.Builder().put(WEST, rule(2)), Stage.IN_FORCE)
                .getCommitted()
                .getVersion())
        .isEqualTo(2);
    assertThat(bench.isAnswered(stuck)).isFalse();
    assertThat(bench.await(stuck).getRefused().getReason())
        .isEqualTo(Refusal.Reason.SWITCH_UNREACHABLE);
    assertThat(bench.await(stuck).getRefused().getMessage())
        .contains("core", "Version 2 stays in force");
  }

  @Test
  void aSilentEdgePinsOneVersionWhileHundredsAreCollected() {
    bench.disconnect(EAST);
    for (int i = 0; i < 300; i++) {
      Answer answer =
          commit(
              new Change.Builder().delete(CORE, rule(i + 1)).put(CORE, rule(i + 2)),
              Stage.COMMITTED);
      assertThat(answer.getCommitted().getPendingSwitchesList()).contains("east");
    }
    bench.run(1_000);
    assertThat(acme().live())
        .extracting(policy -> policy.version().value())
        .containsExactly(1, 301);

    bench.connect(EAST);
    assertSettles();
  }

  @Test
  void aTenantCanLeaveADeadEdgeAndEvictionFreesItsVersion() {
    bench.disconnect(EAST);
    assertThat(
            commit(new Change.Builder().delete(EAST, HOST), Stage.COMMITTED)
                .getCommitted()
                .getVersion())
        .isEqualTo(2);
    bench.run(1_000);
    assertThat(acme().live()).hasSize(2);

    assertThat(bench.await(bench.administer(AdminRecord.newBuilder().setEvict("east"))).hasDone())
        .isTrue();
    bench.run(1_000);
    assertThat(acme().live()).hasSize(1);
    bench.connect(EAST);
    assertSettles();
    assertThat(bench.ledger().evicted()).isEmpty();
  }

  @Test
  void queuedCommitsShareAWave() {
    List<CallId> calls =
        IntStream.range(2, 52)
            .mapToObj(i -> submit(call(new Change.Builder().put(CORE, rule(i)), Stage.IN_FORCE)))
            .toList();

    assertThat(calls)
        .extracting(id -> bench.await(id).getCommitted().getVersion())
        .containsExactlyElementsOf(IntStream.range(2, 52).boxed().toList());
    assertThat(bench.agent(CORE).writes.size()).isLessThan(5);
    assertSettles();
  }

  @Test
  void aRebootedSwitchIsRebuiltAndAStraySliceRemoved() {
    bench.disconnect(CORE);
    bench
        .agent(CORE)
        .slices
        .put(999, Objects.requireNonNull(bench.agent(CORE).slices.remove(acme().number().value())));
    bench.agent(CORE).epoch = 0;
    bench.connect(CORE);

    assertSettles();
    assertThat(bench.agent(CORE).slices).hasSize(1);
  }

  @Test
  void theLedgerKnowsEachSwitchsTenantsWithoutASearch() {
    assertThat(bench.ledger().tenantsOn(CORE)).containsExactly(acme().number());

    commit(new Change.Builder().delete(CORE, rule(1)), Stage.COLLECTED);
    assertSettles();
    assertThat(bench.ledger().tenantsOn(CORE)).isEmpty();

    bench.restore(bench.controllers.lastKey());
    bench.run(100);
    assertThat(bench.ledger().tenantsOn(CORE)).isEmpty();
    assertThat(bench.ledger().tenantsOn(WEST)).containsExactly(acme().number());
  }

  @Test
  void aRepairOutlivesASnapshot() {
    bench.agent(CORE).slices.put(acme().number().value(), acme().sliceOn(WEST));
    bench.connect(CORE);
    bench.runUntil(() -> bench.total(Counters.Name.SLICES_SUSPECTED) > 0);
    bench.restore(owner());

    assertSettles();
  }

  @Test
  void anUnconfirmedCommitIsRolledBackByTheNextOwner() {
    bench.await(
        submit(
            call(new Change.Builder().put(CORE, rule(2)), Stage.IN_FORCE)
                .setConfirmWithinMs(3_000)));
    bench.kill(owner());

    assertSettles();
    assertThat(acme().version()).isEqualTo(new Version(3));
    assertThat(acme().committed().sliceOn(CORE)).containsExactly(rule(1));
    assertThat(bench.rollbacks).singleElement().matches(told -> told.newVersion() == 3);
  }

  @Test
  void aRollbackThatIsRefusedIsGivenUpWithAnAlarm() {
    commit(new Change.Builder().put(CORE, rule(2)), Stage.COLLECTED);
    bench.await(
        submit(
            call(new Change.Builder().delete(CORE, rule(2)), Stage.IN_FORCE)
                .setConfirmWithinMs(3_000)));
    var greedy = new Change.Builder();
    IntStream.rangeClosed(1, 99).forEach(priority -> greedy.put(CORE, rule(priority)));
    bench.await(submit(call(greedy, Stage.IN_FORCE).setTenant("bolt")));

    assertSettles();
    assertThat(acme().version()).isEqualTo(new Version(3));
    assertThat(bench.alarms).singleElement().asString().contains("acme could not be rolled back");
  }

  @Test
  void aSwitchThatDeclinesSurveysIsAskedSeldomAndRebuiltOnceItAnswers() {
    Bench.Agent agent = bench.agent(WEST);
    agent.slices.clear();
    agent.declinesSurveys = true;
    agent.surveys = 0;
    bench.connect(WEST);
    bench.run(3_000);
    assertThat(agent.surveys).isLessThan(20);

    agent.declinesSurveys = false;
    bench.runUntil(() -> !agent.slices.isEmpty());
  }

  @Test
  void aLedgerThatIsBehindTheFabricWritesNothing() {
    bench.agent(CORE).epoch = 1_000;
    bench.agent(WEST).slices.clear();
    bench.connect(CORE);
    bench.connect(WEST);
    bench.run(1_000);

    assertThat(bench.alarms).isNotEmpty().allMatch(alarm -> alarm.contains("epoch 1000"));
    assertThat(bench.agent(WEST).writes).isEmpty();
  }
}
