package dev.hitless.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.openflow.flow.Field;
import dev.hitless.openflow.flow.Flow;
import dev.hitless.openflow.flow.FlowAction.SetField;
import dev.hitless.openflow.flow.FlowAction.WriteMetadata;
import dev.hitless.openflow.flow.FlowMatch;
import dev.hitless.simulation.check.Flows;
import dev.hitless.wire.agent.Order;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The next epoch comes at 40. An old epoch's answer that is dated later breaks the fence. */
class HeldAnswersTest {
  private static final int TENANT = 7;
  private static final long NEXT_EPOCH = 40;
  private static final long FIRST_WAIT = 5;
  private static final long LAST_WAIT = 60;

  private final HeldAnswers answers = new HeldAnswers();
  private final Order old = flip(1, 2);

  @Test
  void aFlipThatWasMadeBeforeTheNextEpochIsDatedByItself() {
    answers.onOrder(old, 20);
    answers.onAdded(stamp(2), 30);

    assertThat(dateAfterTheNextOwnersFlip(old)).isEqualTo(30);
  }

  @Test
  void oneThatHadNotBeenMadeIsDatedAfterIt() {
    answers.onOrder(old, 20);
    answers.onAdded(stamp(1), 30);

    assertThat(dateAfterTheNextOwnersFlip(old)).isGreaterThan(NEXT_EPOCH);
  }

  @Test
  void anEarlierWriteOfTheSameStampDoesNotVouchForIt() {
    answers.onOrder(flip(1, 2), 10);
    answers.onOrder(old, 20);
    answers.onAdded(stamp(2), 30);

    assertThat(dateAfterTheNextOwnersFlip(old)).isGreaterThan(NEXT_EPOCH);
  }

  @Test
  void aFlipIsDatedByItselfThoughItsWaitBeganAfterTheNextEpoch() {
    answers.onOrder(old, 20);
    answers.onAdded(stamp(2), 30);

    assertThat(answers.decidedMicros(old, LAST_WAIT)).isEqualTo(30);
  }

  @Test
  void butNotIfItsTenantChangedAgainAfterThatEpoch() {
    answers.onOrder(old, 20);
    answers.onAdded(stamp(2), 30);
    answers.onChanged(stamp(1), 50);

    assertThat(answers.decidedMicros(old, LAST_WAIT)).isGreaterThan(NEXT_EPOCH);
  }

  @Test
  void aPrepareThatWasMadeBeforeTheNextEpochIsDatedByItself() {
    Order prepare = prepare(2);
    answers.onOrder(prepare, 20);
    addRow(2, 30);

    assertThat(dateAfterTheNextOwnersFlip(prepare)).isEqualTo(30);
  }

  @Test
  void anotherRowDoesNotVouchForIt() {
    Order prepare = prepare(2);
    answers.onOrder(prepare, 20);
    addRow(1, 30);

    assertThat(dateAfterTheNextOwnersFlip(prepare)).isGreaterThan(NEXT_EPOCH);
  }

  @Test
  void norDoesARowThatAnotherUnansweredWriteAsksForToo() {
    Order prepare = prepare(2);
    answers.onOrder(prepare(2), 10);
    answers.onOrder(prepare, 20);
    addRow(2, 30);

    assertThat(dateAfterTheNextOwnersFlip(prepare)).isGreaterThan(NEXT_EPOCH);
  }

  @Test
  void aWriteThatReachesTheTablesAfterTheNextEpochsIsDatedAfterIt() {
    Order prepare = prepare(2);
    answers.onOrder(prepare, 20);
    addRow(2, 30);
    answers.onOrder(prepare(3), NEXT_EPOCH);
    addRow(3, 45);
    addRow(2, 50);

    assertThat(answers.decidedMicros(prepare, LAST_WAIT)).isEqualTo(50);
  }

  @Test
  void aWriteThatIsPutBackAfterAForeignWriteKeepsItsDate() {
    Order prepare = prepare(2);
    answers.onOrder(prepare, 20);
    addRow(2, 30);
    answers.onForeignWrite();
    addRow(2, 50);

    assertThat(answers.decidedMicros(prepare, LAST_WAIT)).isEqualTo(30);
  }

  private static Order prepare(int version) {
    var order = Order.newBuilder().setEpoch(1);
    order.getWriteBuilder().setTenant(TENANT).addRowsBuilder().setVersion(version);
    return order.build();
  }

  private void addRow(long version, long micros) {
    var row =
        new Flow(
            Flows.VERSIONS,
            1,
            TENANT,
            FlowMatch.ANY,
            List.of(new WriteMetadata(version << 32, -1)));
    answers.onAdded(List.of(row), micros);
    answers.onBundleEnded(() -> List.of(row), micros);
  }

  private long dateAfterTheNextOwnersFlip(Order order) {
    answers.onOrder(flip(2, 3), NEXT_EPOCH);
    answers.onAdded(stamp(3), 50);
    answers.onWaitEnded(LAST_WAIT, FIRST_WAIT);
    return answers.decidedMicros(order, LAST_WAIT);
  }

  private static Order flip(int epoch, int version) {
    var order = Order.newBuilder().setEpoch(epoch);
    order.getWriteBuilder().setTenant(TENANT).getStampBuilder().setVersion(version);
    return order.build();
  }

  private static List<Flow> stamp(int version) {
    return List.of(
        new Flow(
            Flows.STAMPS, 1, TENANT, FlowMatch.ANY, List.of(new SetField(Field.ETH_SRC, version))));
  }
}
