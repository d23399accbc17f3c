package dev.hitless.controller.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.controller.core.event.CoreSettings;
import dev.hitless.ledger.state.Ownership;
import dev.hitless.policy.Action;
import dev.hitless.policy.Attachment;
import dev.hitless.policy.Change;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.Match;
import dev.hitless.policy.Port;
import dev.hitless.policy.Rule;
import dev.hitless.policy.SwitchId;
import dev.hitless.policy.TenantId;
import dev.hitless.protocol.PackedChanges;
import dev.hitless.wire.ledger.AdminRecord;
import dev.hitless.wire.peer.Call;
import dev.hitless.wire.peer.Stage;
import dev.hitless.wire.peer.Standing;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A tenant with many edges, of which only one sends to the edge whose rule changes. */
class BystandersTest {
  private static final TenantId ACME = new TenantId("acme");
  private static final List<SwitchId> EDGES =
      IntStream.rangeClosed(0, CoreSettings.DEFAULT.fewEdges())
          .mapToObj(number -> new SwitchId("leaf-" + number))
          .toList();
  private static final SwitchId CHANGED = EDGES.get(0);
  private static final SwitchId SENDER = EDGES.get(1);
  private static final SwitchId BYSTANDER = EDGES.get(2);
  private static final int LINK = 9;

  private final Bench bench = new Bench(fabric());
  private int requests;

  private static Fabric fabric() {
    var fabric = new Fabric.Builder();
    EDGES.forEach(edge -> fabric.add(edge, 100, false));
    return fabric.link(new Port(SENDER, LINK), new Port(CHANGED, LINK), false).build();
  }

  @BeforeEach
  void createTenant() {
    var policy = new Change.Builder();
    EDGES.forEach(edge -> policy.put(edge, new Attachment(1, 10, Attachment.NO_MAC)));
    var onwards = new Action.Output(LINK, Action.Output.NO_VLAN, Action.Output.KEEP_DSCP);
    commit(policy.put(SENDER, new Rule(1, Match.ALL, onwards)), Stage.COLLECTED);
    bench.run(100);
    bench.agents.values().forEach(agent -> agent.writes.clear());
  }

  private Standing ask(Call.Builder call) {
    call.setTenant(ACME.value()).setTimeoutMs(2_000);
    return bench.await(bench.call(bench.controllers.firstKey(), call)).getCommitted();
  }

  private Standing commit(Change.Builder change, Stage wait) {
    return ask(
        Call.newBuilder()
            .setRequestId("r" + ++requests)
            .setChange(PackedChanges.pack(change.build(false)))
            .setWait(wait));
  }

  private void killOwner() {
    Ownership ownership = bench.ledger().ownership();
    bench.kill(ownership.owners().get(ownership.shardOf(ACME)));
    bench.run(2_000);
  }

  private Standing changeOneRule() {
    return commit(
        new Change.Builder().put(CHANGED, new Rule(requests, Match.ALL, Action.DROP)),
        Stage.IN_FORCE);
  }

  @Test
  void aBystanderIsFlippedAfterTheAnswer() {
    assertThat(changeOneRule().getStage()).isEqualTo(Stage.IN_FORCE);

    assertThat(bench.agent(SENDER).writes)
        .extracting(write -> write.getStamp().getVersion())
        .containsExactly(2);
    assertThat(bench.agent(BYSTANDER).writes).isEmpty();
    bench.runUntil(() -> !bench.ledger().tenantOrUnborn(ACME).isUnfinished());
    assertThat(bench.agent(BYSTANDER).writes)
        .extracting(write -> write.getStamp().getVersion())
        .containsExactly(2);
  }

  @Test
  void aNewOwnerKnowsWhatWasInForceAtABystander() {
    bench.agent(BYSTANDER).connected = false;
    assertThat(changeOneRule().getStage()).isEqualTo(Stage.IN_FORCE);
    bench.disconnect(SENDER);
    killOwner();

    assertThat(ask(Call.newBuilder().setKind(Call.Kind.STATUS)).getInForceVersion()).isEqualTo(2);
    assertThat(bench.ledger().tenantOrUnborn(ACME).inForce().value()).isEqualTo(1);
  }

  @Test
  void anEdgeThatSendsToTheChangeIsWaitedFor() {
    bench.agent(SENDER).connected = false;
    bench.agent(BYSTANDER).connected = false;

    assertThat(changeOneRule().getPendingSwitchesList()).containsExactly(SENDER.value());
  }

  @Test
  void aSwitchThatDiedWithTheOwnerStopsNoCommitThatLeavesItAlone() {
    bench.disconnect(BYSTANDER);
    killOwner();

    assertThat(changeOneRule().getVersion()).isEqualTo(2);
  }

  @Test
  void aBystanderThatWasSilentAtTheCommitIsNamed() {
    bench.disconnect(BYSTANDER);

    assertThat(changeOneRule().getPendingSwitchesList()).containsExactly(BYSTANDER.value());
  }

  @Test
  void anEvictedEdgeThatMayStampACollectedVersionIsNoBystander() {
    var rule = new Rule(5, Match.ALL, Action.DROP);
    bench.disconnect(BYSTANDER);
    bench.agent(SENDER).connected = false;
    commit(new Change.Builder().put(CHANGED, rule), Stage.COMMITTED);
    commit(new Change.Builder().delete(CHANGED, rule), Stage.COMMITTED);
    bench.disconnect(SENDER);
    bench.await(bench.administer(AdminRecord.newBuilder().setEvict(SENDER.value())));
    bench.runUntil(() -> bench.ledger().tenantOrUnborn(ACME).live().size() == 2);

    assertThat(ask(Call.newBuilder().setKind(Call.Kind.STATUS)).getPendingSwitchesList())
        .contains(SENDER.value());
  }

  @Test
  void aStalledBystanderKeepsItsVersionLiveAndTheNextOwnerAgreesOnWhatIsInForce() {
    bench.agent(BYSTANDER).connected = false;
    assertThat(changeOneRule().getStage()).isEqualTo(Stage.IN_FORCE);
    bench.disconnect(BYSTANDER);
    bench.run(2_000);
    killOwner();

    assertThat(ask(Call.newBuilder().setKind(Call.Kind.STATUS)).getInForceVersion()).isEqualTo(2);
    assertThat(bench.ledger().tenantOrUnborn(ACME).live()).hasSize(2);
  }
}
