package dev.hitless.controller.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.controller.core.event.CallId;
import dev.hitless.policy.Change;
import dev.hitless.policy.TenantId;
import dev.hitless.wire.ledger.Provenance;
import dev.hitless.wire.ledger.Refusal;
import dev.hitless.wire.peer.Call;
import dev.hitless.wire.peer.Stage;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TokenBoundsTest extends ThreeSwitches {
  @Test
  void anAdministratorsCommitAmongAnOperatorsHasNoBounds() {
    List<CallId> calls =
        List.of(submit(by("ana", 2, 2)), submit(by("ana", 3, 3)), submit(putting(4, 80)));

    assertThat(calls).allMatch(call -> bench.await(call).hasCommitted());
    assertThat(bench.await(submit(by("ana", 81, 81))).getRefused().getReason())
        .isEqualTo(Refusal.Reason.QUOTA);
  }

  @Test
  void aSecondTokenOfATenantKeepsToTheBoundsOfTheFirst() {
    bench.await(submit(by("ana", 1, 40).setTenant("bolt")));
    bench.await(submit(by("ana", 2, 2)));

    assertThat(bench.await(submit(by("bob", 3, 20))).getRefused().getMessage())
        .contains("token ana may have 50 rules on core");
    assertThat(bench.ledger().archive().usage("token ana").getRefusalBytes()).isPositive();
  }

  @Test
  void aTenantWhoseFirstCommitFailedIsChargedToWhoeverMakesIt() {
    bench.pause(CORE, 2_000);
    var refused = by("ana", 1, 2).setTenant("bolt").setTimeoutMs(1_000);
    assertThat(bench.await(submit(refused)).hasRefused()).isTrue();
    assertThat(bench.await(submit(by("bob", 1, 2).setTenant("bolt"))).hasCommitted()).isTrue();

    assertThat(bench.await(submit(by("bob", 3, 80).setTenant("bolt"))).getRefused().getMessage())
        .contains("token bob may have 50 rules on core");
  }

  @Test
  void soIsOneThatHasBeenDeleted() {
    bench.await(submit(by("ana", 1, 2).setTenant("bolt")));
    Call.Builder deletion = by("ana", 1, 0).setTenant("bolt").setRollbackTo(0);
    deletion.setWait(Stage.COLLECTED).getProvenanceBuilder().setDeletes(true);
    assertThat(bench.await(submit(deletion)).hasCommitted()).isTrue();
    assertThat(bench.await(submit(by("ana", 1, 50).setTenant("cask"))).hasCommitted()).isTrue();

    assertThat(bench.await(submit(by("bob", 1, 2).setTenant("bolt"))).hasCommitted()).isTrue();

    assertThat(bench.ledger().tenantOrUnborn(new TenantId("bolt")).chargedTo()).isEqualTo("bob");
  }

  @Test
  void anAutomaticRollbackHasNoBounds() {
    bench.await(submit(putting(2, 80)));
    var drop = new Change.Builder();
    IntStream.rangeClosed(2, 80).forEach(priority -> drop.delete(CORE, rule(priority)));
    var unconfirmed = bounded("ana", call(drop, Stage.COLLECTED)).setConfirmWithinMs(3_000);
    assertThat(bench.await(submit(unconfirmed)).hasCommitted()).isTrue();

    assertSettles();
    assertThat(acme().committed().sliceOn(CORE).ruleCount()).isEqualTo(80);
  }

  private Call.Builder by(String token, int first, int last) {
    return bounded(token, putting(first, last));
  }

  private static Call.Builder bounded(String token, Call.Builder call) {
    return call.setBounded(true).setProvenance(Provenance.newBuilder().setAuthor(token));
  }

  private Call.Builder putting(int first, int last) {
    var change = new Change.Builder();
    IntStream.rangeClosed(first, last).forEach(priority -> change.put(CORE, rule(priority)));
    return call(change, Stage.COMMITTED);
  }
}
