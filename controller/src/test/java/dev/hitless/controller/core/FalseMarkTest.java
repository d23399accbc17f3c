package dev.hitless.controller.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.knownbug.KnownBug;
import dev.hitless.ledger.store.MemoryStore;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.SwitchId;
import dev.hitless.wire.agent.Mark;
import dev.hitless.wire.ledger.AdminRecord;
import dev.hitless.wire.ledger.Setting;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Three switches of a fabric in which they are less than one per cent show unknown marks. */
class FalseMarkTest {
  private static final List<SwitchId> IDS =
      IntStream.range(0, 301).mapToObj(n -> new SwitchId("s" + n)).toList();
  private static final List<SwitchId> THREE = IDS.subList(0, 3);

  private Bench bench = benchOf(IDS);

  @Test
  void agentsThatMakeUpMarksAreQuarantinedAndHoldNothing() {
    Mark mark = bench.ledger().markForSwitches();
    show(IDS.get(0), ahead(mark).clearSeal().build());
    show(IDS.get(1), ahead(mark).build());
    show(IDS.get(2), mark.toBuilder().setRecordHash(~mark.getRecordHash()).build());

    assertThat(bench.ledger().quarantines().current()).containsOnlyKeys(THREE);
    assertThat(THREE).allMatch(bench.ledger()::distrusts);
    assertThat(isHeld()).isFalse();
  }

  @Test
  void trueMarksOfALostHistoryHoldTheCluster() {
    loseAMarkTo(THREE, mark -> mark);

    assertThat(isHeld()).isTrue();
  }

  /** The level may have been raised without their marks being looked up. */
  @Test
  void marksWithNoSealCountOnEvictedSwitches() {
    for (SwitchId id : THREE) {
      bench.disconnect(id);
      administer(AdminRecord.newBuilder().setEvict(id.value()));
    }
    loseAMarkTo(THREE, mark -> mark.toBuilder().clearSeal().build());

    assertThat(isHeld()).isTrue();
  }

  @Test
  void marksWithNoSealCountOnOnePerCentOfTheFabric() {
    loseAMarkTo(IDS.subList(0, 4), mark -> mark.toBuilder().clearSeal().build());

    assertThat(isHeld()).isTrue();
  }

  /** No seal can show that tables are another cluster's, so one per cent is believed unsealed. */
  @Test
  void threeAgentsDoNotHoldASmallerFabricEither() {
    bench = benchOf(IDS.subList(0, 20));
    THREE.forEach(id -> show(id, ahead(bench.ledger().markForSwitches()).build()));

    KnownBug.shows(
        "K30",
        "the cluster is held",
        () -> assertThat(isHeld()).as("the cluster is held").isFalse());
  }

  /** The ledger goes back to before a record that only those switches have seen. */
  private void loseAMarkTo(List<SwitchId> witnesses, UnaryOperator<Mark> kept) {
    MemoryStore old = bench.copyLedger();
    administer(AdminRecord.newBuilder().setSetting(Setting.newBuilder().setKey("lost")));
    Mark lost = kept.apply(bench.ledger().markForSwitches());
    witnesses.forEach(id -> bench.agent(id).mark = lost);
    bench.startFrom(old);
    witnesses.forEach(bench::connect);
    bench.run(5_000);
  }

  private void administer(AdminRecord.Builder change) {
    assertThat(bench.await(bench.administer(change)).hasDone()).isTrue();
  }

  private void show(SwitchId id, Mark mark) {
    bench.agent(id).mark = mark;
    bench.disconnect(id);
    bench.connect(id);
    bench.run(500);
  }

  private static Mark.Builder ahead(Mark mark) {
    return mark.toBuilder().setPosition(mark.getPosition() + 999);
  }

  private boolean isHeld() {
    return bench.ledger().quarantines().isHeld();
  }

  private static Bench benchOf(List<SwitchId> ids) {
    var fabric = new Fabric.Builder();
    ids.forEach(id -> fabric.add(id, 10, false));
    return new Bench(fabric.build());
  }
}
