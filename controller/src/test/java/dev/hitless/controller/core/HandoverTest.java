package dev.hitless.controller.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.controller.core.event.CallId;
import dev.hitless.controller.core.event.CoreCounters;
import dev.hitless.controller.core.event.Effect;
import dev.hitless.controller.core.event.Event;
import dev.hitless.ledger.state.ControllerId;
import dev.hitless.policy.Change;
import dev.hitless.policy.Epoch;
import dev.hitless.wire.peer.Answer;
import dev.hitless.wire.peer.Call;
import dev.hitless.wire.peer.Stage;
import dev.hitless.wire.peer.Standing;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class HandoverTest extends ThreeSwitches {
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
  void aSilentLeadersShardsMoveWithTheElection() {
    ControllerId leader = bench.controllers.firstKey();
    bench.kill(leader);
    bench.tellAll(new Event.LeaderChanged(Optional.of(leader)));
    bench.run(250);
    assertThat(bench.ledger().ownership().owners()).contains(leader);

    bench.tellAll(new Event.LeaderChanged(Optional.empty()));
    bench.tellAll(new Event.LeaderChanged(Optional.of(bench.controllers.firstKey())));
    bench.run(5);

    assertThat(bench.ledger().ownership().owners()).doesNotContain(leader);
  }

  @Test
  void aDeposedLeaderThatIsHeardKeepsItsShards() {
    Epoch before = bench.ledger().ownership().epoch();

    bench.tellAll(new Event.LeaderChanged(Optional.of(bench.controllers.lastKey())));
    bench.run(1_000);

    assertThat(bench.ledger().ownership().epoch()).isEqualTo(before);
  }

  @Test
  void aHandoverEndsWhenTheLastWillingOwnerDies() {
    ControllerId last = bench.controllers.lastKey();
    List.copyOf(bench.controllers.headMap(last).keySet()).forEach(bench::handOver);
    bench.run(10_000);
    assertThat(bench.ledger().ownership().owners()).containsOnly(last);

    bench.kill(last);
    bench.run(10_000);

    assertThat(bench.ledger().ownership().owners()).doesNotContain(last);
    assertThat(commit(new Change.Builder().put(CORE, rule(2)), Stage.IN_FORCE).hasCommitted())
        .isTrue();
  }

  @Test
  void aNewOwnerFinishesAnOpenWaveAndSendsNothingWhole() {
    CallId id = submit(call(new Change.Builder().put(CORE, rule(2)), Stage.IN_FORCE));
    bench.runUntil(() -> acme().open().isPresent());
    bench.kill(owner());

    assertThat(bench.await(id).getCommitted().getStage()).isEqualTo(Stage.IN_FORCE);
    assertThat(bench.total(CoreCounters.Name.ENTRIES_SENT_WHOLE)).isZero();
    assertSettles();
  }

  @Test
  void inForceIsNotTakenBackWhenTheOwnerAndAnEdgesAgentDie() {
    Call.Builder request = answerAndLoseOwnerAndEdge();

    Standing again = bench.await(submit(request)).getCommitted();

    assertThat(again.getStage()).isEqualTo(Stage.IN_FORCE);
    assertThat(again.getPendingSwitchesList()).isEmpty();
  }

  @Test
  void aTenantCanBeReadWhenItsOwnerAndAnEdgesAgentHaveDied() {
    answerAndLoseOwnerAndEdge();

    Answer status = bench.await(submit(status()));

    assertThat(status.getCommitted().getInForceVersion()).as("%s", status).isEqualTo(2);
  }

  @Test
  void aTenantCanBeReadWhenItsOwnerDiesBeforeAnEdgeHasFlipped() {
    bench.agent(EAST).connected = false;
    commit(new Change.Builder().put(CORE, rule(2)), Stage.COMMITTED);
    bench.kill(owner());
    bench.run(2_000);

    assertThat(bench.await(submit(status())).getCommitted().getInForceVersion()).isEqualTo(1);
  }

  @Test
  void anOwnerThatWasReplacedUnawaresSaysNoLessThanItsSuccessor() {
    ControllerId first = owner();
    bench.pause(EAST, 100);
    Call.Builder request = call(new Change.Builder().put(CORE, rule(2)), Stage.COMMITTED);
    bench.await(submit(request));
    Controller replaced = Objects.requireNonNull(bench.controllers.get(first));
    long stoppedMs = bench.nowMs();
    bench.kill(first);
    bench.runUntil(() -> !owner().equals(first));
    assertThat(
            bench.await(submit(request.clone().setWait(Stage.IN_FORCE))).getCommitted().getStage())
        .isEqualTo(Stage.IN_FORCE);

    replaced.on(new Event.Called(new CallId(1), request.build(), stoppedMs), stoppedMs);

    assertThat(replaced.flush(stoppedMs)).noneMatch(Effect.Reply.class::isInstance);
  }

  private static Call.Builder status() {
    return Call.newBuilder().setKind(Call.Kind.STATUS).setTenant(ACME.value());
  }

  private Call.Builder answerAndLoseOwnerAndEdge() {
    Call.Builder request = call(new Change.Builder().put(WEST, rule(2)), Stage.IN_FORCE);
    assertThat(bench.await(submit(request)).getCommitted().getStage()).isEqualTo(Stage.IN_FORCE);
    ControllerId first = owner();
    bench.kill(first);
    bench.disconnect(EAST);
    bench.runUntil(() -> !owner().equals(first));
    return request;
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
}
