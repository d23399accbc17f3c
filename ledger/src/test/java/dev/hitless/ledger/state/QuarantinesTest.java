package dev.hitless.ledger.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.ledger.store.MemoryStore;
import dev.hitless.policy.Epoch;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.SwitchId;
import dev.hitless.wire.ledger.Hold;
import dev.hitless.wire.ledger.Quarantine;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class QuarantinesTest {
  private final MemoryStore store = new MemoryStore();
  private final Quarantines quarantines = new Quarantines(store);

  @ParameterizedTest
  @CsvSource({
    "2, UNKNOWN_MARK, 2",
    "3, EPOCH_AHEAD, 2",
    "4, UNKNOWN_MARK, 3",
    "2400, UNKNOWN_MARK, 3",
    "2400, EPOCH_AHEAD, 24",
    "2400, OTHER_CLUSTER, 24"
  })
  void itTakesSeveralSwitchesToHoldTheCluster(int switches, Quarantine.Reason reason, int needed) {
    Fabric fabric = fabricOf(switches);
    for (int index = 0; index < needed; index++) {
      assertThat(quarantines.isHeld()).isFalse();
      add(index, reason, 500, fabric);
      add(index, reason, 501, fabric);
    }
    assertThat(new Quarantines(store).isHeld()).isTrue();
  }

  @Test
  void theOnlySwitchOfAFabricHoldsNothing() {
    add(0, Quarantine.Reason.UNKNOWN_MARK, 500, fabricOf(1));

    assertThat(quarantines.current()).hasSize(1);
    assertThat(quarantines.isHeld()).isFalse();
  }

  @Test
  void afterAFalseAlarmOneMoreSwitchDoesNotHoldTheClusterAgain() {
    Fabric fabric = fabricOf(10);
    IntStream.range(0, 3).forEach(each -> add(each, Quarantine.Reason.EPOCH_AHEAD, 500, fabric));
    assertThat(quarantines.resume()).isEmpty();
    add(3, Quarantine.Reason.EPOCH_AHEAD, 500, fabric);

    assertThat(quarantines.isHeld()).isFalse();
    assertThat(new Quarantines(store).current()).hasSize(4);
  }

  @Test
  void aRestoredBackupIsNoFalseAlarm() {
    quarantines.hold(Hold.Cause.RESTORED, 0);

    assertThat(quarantines.resume()).isPresent();
    assertThat(quarantines.isHeld()).isTrue();
  }

  @Test
  void acceptingTheLedgerEndsTheQuarantinesThatItSkipsPast() {
    Fabric fabric = fabricOf(10);
    add(0, Quarantine.Reason.UNKNOWN_MARK, 20, fabric);
    add(1, Quarantine.Reason.EPOCH_AHEAD, Long.MIN_VALUE, fabric);
    add(2, Quarantine.Reason.OTHER_CLUSTER, 20, fabric);
    add(3, Quarantine.Reason.EPOCH_AHEAD, Long.MIN_VALUE, fabric);
    quarantines.accept(new Epoch(10_020), Set.of(id(0), id(1), id(2)), List.of(), 0);

    assertThat(new Quarantines(store).current()).containsOnlyKeys(id(1), id(2));
  }

  private void add(int index, Quarantine.Reason reason, long epoch, Fabric fabric) {
    var found = Quarantine.newBuilder().setSwitch(id(index).value()).setEpoch(epoch);
    quarantines.add(List.of(found.setReason(reason).build()), 0, fabric, 0);
  }

  private static Fabric fabricOf(int switches) {
    var fabric = new Fabric.Builder();
    IntStream.range(0, switches).forEach(index -> fabric.add(id(index), 10, false));
    return fabric.build();
  }

  private static SwitchId id(int index) {
    return new SwitchId("s" + index);
  }
}
