package dev.hitless.controller.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.controller.core.event.CoreSettings;
import dev.hitless.ledger.store.MemoryStore;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.SwitchId;
import dev.hitless.policy.SwitchIdentity;
import dev.hitless.protocol.FormatLevel;
import dev.hitless.wire.agent.Mark;
import dev.hitless.wire.ledger.AdminRecord;
import dev.hitless.wire.ledger.Setting;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Three switches show what the ledger has not seen. In most cases that is under one per cent. */
class FalseMarkTest {
  private static final List<SwitchId> IDS =
      IntStream.range(0, 301).mapToObj(n -> new SwitchId("s" + n)).toList();
  private static final List<SwitchId> THREE = IDS.subList(0, 3);
  private static final List<SwitchId> TWENTY = IDS.subList(0, 20);

  enum Lie {
    MARK,
    EPOCH,
    CLUSTER
  }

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

  /** Their marks were not looked up then. */
  @Test
  void marksWithNoSealCountOnSwitchesThatWereEvictedWhenTheLevelWasRaised() {
    bench = new Bench(FormatLevel.FIRST_RELEASE, fabricOf(IDS), CoreSettings.DEFAULT, 0, 0, 0);
    evict(THREE);
    bench.raiseLevel();
    bench.restartAll(0);
    bench.runUntil(() -> bench.ledger().ownership().level() == FormatLevel.SUPPORTED);
    loseAMarkTo(THREE, mark -> mark.toBuilder().clearSeal().build());

    assertThat(isHeld()).isTrue();
  }

  @Test
  void atLevel9MarksWithNoSealCountOnOnePerCentOfTheFabric() {
    bench = new Bench(FormatLevel.SIXTH_RELEASE, fabricOf(IDS), CoreSettings.DEFAULT, 0, 0, 0);
    loseAMarkTo(IDS.subList(0, 4), mark -> mark.toBuilder().clearSeal().build());

    assertThat(isHeld()).isTrue();
  }

  @ParameterizedTest
  @EnumSource
  void threeAgentsDoNotHoldASmallerFabricEither(Lie lie) {
    bench = benchOf(TWENTY);
    THREE.forEach(id -> tell(lie, id));

    assertThat(bench.ledger().quarantines().current()).containsOnlyKeys(THREE);
    assertThat(isHeld()).isFalse();
  }

  @ParameterizedTest
  @EnumSource
  void norByBeingTheFirstToBeHeardAfterAStart(Lie lie) {
    bench = benchOf(TWENTY);
    TWENTY.forEach(id -> bench.agent(id).mark = bench.ledger().markForSwitches());
    bench.startFrom(bench.copyLedger());
    THREE.forEach(id -> tell(lie, id));
    TWENTY.stream().skip(3).forEach(bench::connect);
    bench.run(5_000);

    assertThat(bench.ledger().quarantines().current()).containsOnlyKeys(THREE);
    assertThat(isHeld()).isFalse();
  }

  @Test
  void norOnceTheyAreEvicted() {
    evict(THREE);
    THREE.forEach(id -> tell(Lie.MARK, id));

    assertThat(bench.ledger().quarantines().current()).containsOnlyKeys(THREE);
    assertThat(isHeld()).isFalse();
  }

  @Test
  void threeTrueEpochsOfALostHistoryHoldItThoughAllOtherSwitchesAgree() {
    bench = benchOf(TWENTY);
    TWENTY.forEach(id -> bench.agent(id).mark = bench.ledger().markForSwitches());
    MemoryStore old = bench.copyLedger();
    for (int start = 0; start < 4; start++) {
      bench.startFrom(bench.copyLedger());
      THREE.forEach(bench::connect);
      bench.run(5_000);
    }

    bench.startFrom(old);
    TWENTY.reversed().forEach(bench::connect);
    bench.run(5_000);

    assertThat(bench.ledger().quarantines().current()).containsOnlyKeys(THREE);
    assertThat(isHeld()).isTrue();
  }

  /** As on empty disks, or on those of another cluster. The other switches have rebooted. */
  @Test
  void atLevel9ThreeSwitchesOfAnotherClusterHoldALedgerThatNoSwitchAgreesWith() {
    bench = new Bench(FormatLevel.SIXTH_RELEASE, fabricOf(TWENTY), CoreSettings.DEFAULT, 0, 0, 0);
    bench.startFrom(bench.copyLedger());
    TWENTY.stream().skip(3).forEach(bench::connect);
    THREE.forEach(id -> tell(Lie.CLUSTER, id));
    bench.run(5_000);

    assertThat(isHeld()).isTrue();
  }

  /** The other switches have rebooted, and would be filled from the wrong ledger. */
  @Test
  void switchesOfAnotherClusterDoNotVouchForDisksThatHaveNoProof() {
    bench = benchOf(TWENTY);
    bench.startFrom(bench.copyLedger());
    bench.recordUnprovenStart();
    TWENTY.stream().skip(3).forEach(bench::connect);
    THREE.forEach(id -> tell(Lie.CLUSTER, id));
    bench.run(5_000);

    assertThat(isHeld()).isTrue();
  }

  @ParameterizedTest
  @EnumSource
  void threeAgentsDoNotHoldItWhileNoOtherHasBeenHeardSinceAStart(Lie lie) {
    bench = benchOf(TWENTY);
    bench.startFrom(bench.copyLedger());
    THREE.forEach(id -> tell(lie, id));
    bench.run(5_000);

    assertThat(bench.ledger().quarantines().current()).containsOnlyKeys(THREE);
    assertThat(isHeld()).isFalse();
  }

  private void tell(Lie lie, SwitchId id) {
    FakeAgent agent = bench.agent(id);
    switch (lie) {
      case MARK -> agent.mark = ahead(bench.ledger().markForSwitches()).build();
      case EPOCH -> agent.epoch = 500;
      case CLUSTER -> agent.claim.setClusterId(7).setNameHash(SwitchIdentity.hashOf(id));
    }
    show(id, agent.mark);
  }

  private void evict(List<SwitchId> ids) {
    for (SwitchId id : ids) {
      bench.disconnect(id);
      administer(AdminRecord.newBuilder().setEvict(id.value()));
    }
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
    return new Bench(fabricOf(ids));
  }

  private static Fabric fabricOf(List<SwitchId> ids) {
    var fabric = new Fabric.Builder();
    ids.forEach(id -> fabric.add(id, 10, false));
    return fabric.build();
  }
}
