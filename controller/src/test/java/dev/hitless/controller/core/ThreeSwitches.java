package dev.hitless.controller.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.controller.core.event.CallId;
import dev.hitless.controller.core.event.CoreSettings;
import dev.hitless.controller.core.event.Event;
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
import dev.hitless.protocol.FormatLevel;
import dev.hitless.wire.ledger.AcceptLedger;
import dev.hitless.wire.ledger.AdminRecord;
import dev.hitless.wire.ledger.Retention;
import dev.hitless.wire.peer.Answer;
import dev.hitless.wire.peer.Call;
import dev.hitless.wire.peer.Stage;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;

/** Each test starts with acme at version 1: edges on west and east, and one rule on core. */
abstract class ThreeSwitches {
  static final SwitchId WEST = new SwitchId("west");
  static final SwitchId CORE = new SwitchId("core");
  static final SwitchId EAST = new SwitchId("east");
  static final TenantId ACME = new TenantId("acme");
  static final Attachment HOST = new Attachment(1, 10, Attachment.NO_MAC);

  final Bench bench =
      new Bench(
          level(),
          new Fabric.Builder()
              .add(WEST, 100, false)
              .add(CORE, 100, false)
              .add(EAST, 100, false)
              .build(),
          coreSettings(),
          0,
          0,
          0);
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

  int level() {
    return FormatLevel.SUPPORTED;
  }

  CoreSettings coreSettings() {
    return CoreSettings.DEFAULT;
  }

  static CoreSettings retaining(UnaryOperator<Retention.Builder> limits) {
    return RetentionTest.settingsWith(limits.apply(CoreSettings.DEFAULT.retention().toBuilder()));
  }

  static Rule rule(int priority) {
    return new Rule(priority, Match.ALL, Action.DROP);
  }

  /** No commit that gives an edge a new attachment goes on without it. */
  static Change.Builder needing(SwitchId edge, Rule rule) {
    return new Change.Builder().put(edge, rule).put(edge, new Attachment(2, 10, Attachment.NO_MAC));
  }

  Call.Builder call(Change.Builder change, Stage wait) {
    return Bench.commitOf(ACME, "r" + ++requests, change.build(false), wait);
  }

  CallId submit(Call.Builder call) {
    return bench.call(
        bench.controllers.keySet().stream()
            .filter(id -> !id.equals(owner()))
            .findFirst()
            .orElseThrow(),
        call);
  }

  Answer confirmAcme() {
    Call.Builder empty = call(new Change.Builder(), Stage.COMMITTED);
    return bench.await(submit(empty.setBaseVersion(acme().version().value())));
  }

  Answer commit(Change.Builder change, Stage wait) {
    return bench.await(submit(call(change, wait)));
  }

  /** As a client does: after a 503 it waits as long as it is told to, and asks again. */
  Answer untilDecided(Call.Builder call) {
    Answer answer = bench.await(submit(call));
    for (int attempt = 1; answer.hasUndecided() && attempt < 10; attempt++) {
      bench.run(answer.getUndecided().getRetryAfterMs());
      answer = bench.await(submit(call));
    }
    return answer;
  }

  ControllerId owner() {
    Ownership ownership = bench.ledger().ownership();
    return ownership.owners().get(ownership.shardOf(ACME));
  }

  Tenant acme() {
    return bench.ledger().tenantOrUnborn(ACME);
  }

  void assertSettles() {
    bench.runUntil(() -> !acme().isUnfinished());
    bench.run(200);
    bench.agents.forEach(
        (id, agent) -> {
          assertThat(agent.slices.getOrDefault(acme().number().value(), LiveSlice.ABSENT))
              .isEqualTo(acme().sliceOn(id));
          assertThat(acme().sliceOn(id).isTidy()).isTrue();
        });
  }

  void startByForce() {
    bench.tellAll(new Event.StartedByForce());
    bench.runUntil(() -> bench.ledger().quarantines().isHeld());
    bench.run(100);
  }

  Answer accept(SwitchId... without) {
    var accept = AcceptLedger.newBuilder();
    Stream.of(without).forEach(id -> accept.addWithout(id.value()));
    return bench.await(bench.administer(AdminRecord.newBuilder().setAcceptLedger(accept)));
  }
}
