package dev.hitless.controller.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.policy.Action;
import dev.hitless.policy.Attachment;
import dev.hitless.policy.Change;
import dev.hitless.policy.Condition;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.Match;
import dev.hitless.policy.MatchField;
import dev.hitless.policy.Peering;
import dev.hitless.policy.Rule;
import dev.hitless.policy.Slice;
import dev.hitless.policy.TenantId;
import dev.hitless.wire.ledger.Provenance;
import dev.hitless.wire.ledger.Refusal;
import dev.hitless.wire.peer.Answer;
import dev.hitless.wire.peer.Call;
import dev.hitless.wire.peer.Compile;
import dev.hitless.wire.peer.Stage;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What the ledger lets a tenant have of a peering. A switch joins whatever halves it is given. */
class PeersTest {
  private static final TenantId SHOP = new TenantId("shop");
  private static final TenantId THIEF = new TenantId("thief");
  private static final Peering HALF = new Peering(SHOP, new TenantId("bank"));
  private static final String FILE =
      """
      tenant: shop
      endpoints:
        web: {switch: leaf, port: 1, mac: "02:00:00:00:09:99", addresses: 10.1.0.9}
        bank: {switch: leaf, peer: bank, address: 10.2.0.0/16}
      rules:
        - allow: {from: web, to: bank}
      """;

  private Bench bench = new Bench(new Fabric.Builder().add(Bench.LEAF, 1_000, false).build());
  private int requests;

  private Call.Builder call(TenantId tenant, Change change) {
    return Bench.commitOf(tenant, "r" + ++requests, change, Stage.IN_FORCE);
  }

  private Call.Builder file(String text) {
    return call(SHOP, Change.NOTHING)
        .setCompile(Compile.getDefaultInstance())
        .setProvenance(Provenance.newBuilder().setSource(text));
  }

  private Call.Builder rollbackTo(int version) {
    return call(SHOP, Change.NOTHING)
        .setRollbackTo(version)
        .setProvenance(Provenance.newBuilder().setRollbackTo(version));
  }

  private Answer send(Call.Builder call) {
    return bench.await(bench.call(bench.controllers.firstKey(), call));
  }

  private void commit(Call.Builder call) {
    Answer answer = send(call);
    assertThat(answer.hasCommitted()).as(answer::toString).isTrue();
  }

  private Slice shop() {
    return bench.ledger().tenantOrUnborn(SHOP).committed().sliceOn(Bench.LEAF);
  }

  @Test
  void noTenantCanHaveAnothersHalfThoughThatHasBeenDeleted() {
    commit(file(FILE));
    Attachment half = HALF.in(shop()).orElseThrow();
    commit(rollbackTo(0).setWait(Stage.COLLECTED).setTimeoutMs(60_000));

    Refusal refusal =
        send(call(THIEF, new Change.Builder().put(Bench.LEAF, half).build(false))).getRefused();

    assertThat(refusal.getReason()).isEqualTo(Refusal.Reason.INVALID);
    assertThat(refusal.getMessage()).contains("another tenant's half", "thief>PEER");
  }

  @Test
  void aRollbackDoesNotUndoAnEditThatEndedAPeering() {
    commit(file(FILE));
    commit(
        call(SHOP, Change.NOTHING)
            .setCompile(
                Compile.newBuilder().setEdit("{endpoints: {bank: null}}").setOnlyEndpoints(true)));

    commit(rollbackTo(1));
    assertThat(HALF.in(shop())).isEmpty();

    commit(rollbackTo(1).setUndoesEdits(true));
    assertThat(HALF.in(shop())).isPresent();
  }

  @Test
  void noPeeringBeginsOnASwitchThatDrains() {
    bench = new Bench(new Fabric.Builder().add(Bench.LEAF, 1_000, true).build());

    Answer answer = send(file(FILE.replaceAll(".*web.*\n", "").replace("rules:", "")));

    assertThat(answer.getRefused().getMessage()).contains("drain");
  }

  @Test
  void aTenantMayHaveOnlyItsShareOfTheStagesBesideAPeering() {
    commit(file(FILE));
    Attachment half = HALF.in(shop()).orElseThrow();

    commit(call(SHOP, stages(Peering.MAX_STAGES).put(Bench.LEAF, half).build(true)));

    assertThat(
            send(call(SHOP, stages(Peering.MAX_STAGES + 1).build(false))).getRefused().getMessage())
        .contains("may have 24 stages, and they have 25");
    commit(call(SHOP, stages(Peering.MAX_STAGES + 1).build(true)));
  }

  private static Change.Builder stages(int count) {
    var change = new Change.Builder();
    for (int stage = 0; stage < count; stage++) {
      Match match = Match.of(List.of(Condition.of(MatchField.STAGE, stage)));
      change.put(Bench.LEAF, new Rule(100, match, Action.DROP));
    }
    return change;
  }
}
