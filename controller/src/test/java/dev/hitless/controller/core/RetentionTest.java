package dev.hitless.controller.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.controller.core.event.CoreSettings;
import dev.hitless.ledger.state.Archive;
import dev.hitless.policy.Change;
import dev.hitless.policy.TenantId;
import dev.hitless.wire.ledger.Provenance;
import dev.hitless.wire.ledger.Refusal;
import dev.hitless.wire.ledger.Retention;
import dev.hitless.wire.peer.Answer;
import dev.hitless.wire.peer.Call;
import dev.hitless.wire.peer.Stage;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RetentionTest {
  private static final TenantId ACME = new TenantId("acme");

  private Bench bench = start(Archive.USUAL_RETENTION.toBuilder().setMs(5_000));

  @Test
  void theLedgerForgetsARequestIdWhenTheControllersSettingSaysSo() {
    Archive archive = bench.ledger().archive();
    commit("first");
    bench.run(14_000);
    commit("second");
    assertThat(archive.outcome(ACME, "first")).isPresent();

    bench.run(4_000);
    commit("third");

    assertThat(archive.outcome(ACME, "first")).isEmpty();
    assertThat(archive.outcome(ACME, "second")).isPresent();
  }

  @Test
  void aTenantWhoseIdsFillTheirRoomIsRefusedUntilSomeExpire() {
    bench = start(Archive.USUAL_RETENTION.toBuilder().setMs(5_000).setCommitIdBytes(1));
    ask(nothing(ACME, "first").setConfirmWithinMs(1_000));

    Answer second = ask(nothing(ACME, "second").setConfirmWithinMs(1_000));
    assertThat(second.getRefused().getReason()).isEqualTo(Refusal.Reason.QUOTA);
    assertThat(commit("first").hasCommitted()).isTrue();
    assertThat(ask(nothing(new TenantId("bolt"), "first")).hasCommitted()).isTrue();
    assertThat(ask(nothing(new TenantId("bolt"), "second")).getRefused().getReason())
        .isEqualTo(Refusal.Reason.QUOTA);
    bench.runUntil(() -> bench.rollbacks.size() == 1);
    bench.run(20_000);
    assertThat(commit("third").hasCommitted()).isTrue();
  }

  @Test
  void refusalsStopBeingRecordedWhenTheirRoomIsFullAndCommitsGoOn() {
    bench = start(Archive.USUAL_RETENTION.toBuilder().setRefusalBytes(5_000));
    commit("first");

    List<Answer> answers = flood(_ -> ACME);

    assertThat(answers.getFirst().hasRefused()).isTrue();
    assertThat(answers.getLast().getUndecided().getMessage()).contains("--max-refusal-bytes");
    assertThat(answers).filteredOn(Answer::hasRefused).hasSizeLessThan(6);
    assertThat(ask(malformed(ACME, 0))).isEqualTo(answers.getFirst());
    assertThat(commit("second").hasCommitted()).isTrue();
  }

  @Test
  void refusalsForTenantsThatDoNotExistCountAgainstTheToken() {
    bench = start(Archive.USUAL_RETENTION.toBuilder().setRefusalBytes(5_000));

    assertThat(flood(number -> new TenantId("t" + number)))
        .filteredOn(Answer::hasRefused)
        .hasSizeBetween(1, 5);
    assertThat(
            ask(malformed(ACME, 0).setProvenance(Provenance.newBuilder().setAuthor("ana")))
                .hasRefused())
        .isTrue();
  }

  private List<Answer> flood(IntFunction<TenantId> tenants) {
    return IntStream.range(0, 50)
        .mapToObj(number -> ask(malformed(tenants.apply(number), number)))
        .toList();
  }

  private static Call.Builder malformed(TenantId tenant, int number) {
    return nothing(tenant, number + "x".repeat(250)).setMalformed("?".repeat(100_000));
  }

  private static Call.Builder nothing(TenantId tenant, String requestId) {
    return Bench.commitOf(tenant, requestId, Change.NOTHING, Stage.COMMITTED);
  }

  private Answer commit(String requestId) {
    return ask(nothing(ACME, requestId));
  }

  private Answer ask(Call.Builder call) {
    return bench.await(bench.call(bench.controllers.firstKey(), call));
  }

  private static Bench start(Retention.Builder retention) {
    return new Bench(Bench.oneSwitch(), settingsWith(retention));
  }

  static CoreSettings settingsWith(Retention.Builder retention) {
    CoreSettings usual = CoreSettings.DEFAULT;
    return new CoreSettings(
        usual.shardCount(),
        usual.silenceMs(),
        usual.graceMs(),
        usual.repairEntriesPerSecond(),
        usual.refillEntriesPerSecond(),
        usual.queuedCalls(),
        usual.fewEdges(),
        usual.window(),
        retention.build(),
        usual.restoreMargin(),
        usual.inlineSteps());
  }
}
