package dev.hitless.controller.core;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.UnknownFieldSet;
import dev.hitless.controller.core.event.Event;
import dev.hitless.ledger.state.LedgerRecords;
import dev.hitless.policy.Match;
import dev.hitless.protocol.FormatLevel;
import dev.hitless.wire.ledger.AdminRecord;
import dev.hitless.wire.ledger.LedgerRecord;
import org.junit.jupiter.api.Test;

class UnknownFieldsTest {
  private static final UnknownFieldSet UNKNOWN =
      UnknownFieldSet.newBuilder()
          .addField(99_999, UnknownFieldSet.Field.newBuilder().addVarint(1).build())
          .build();

  private final Bench bench = new Bench(Bench.oneSwitch());

  @Test
  void aReplicaStopsAtARecordThatItUnderstandsOnlyInPart() {
    var record = new Event.Recorded(withUnknownField(FormatLevel.SUPPORTED).toByteString());

    assertThatThrownBy(() -> bench.tellAll(record)).hasMessageContaining("Upgrade this controller");
  }

  @Test
  void recordsOfEarlierLevelsAreReadAsTheyWere() {
    LedgerRecord record = withUnknownField(FormatLevel.THIRD_RELEASE);

    assertThat(LedgerRecords.read(record.toByteString())).isEqualTo(record);
  }

  @Test
  void aClientsUnknownFieldDoesNotGetIntoTheLog() {
    var change = AdminRecord.newBuilder();
    change
        .getAddGuardBuilder()
        .setName("g")
        .addDenyBuilder()
        .setIpProto(Match.TCP)
        .setUnknownFields(UNKNOWN);

    assertThat(bench.await(bench.administer(change)).hasDone()).isTrue();
    assertThat(bench.ledger().guards().getGuards(0).getDeny(0).getUnknownFields().asMap())
        .isEmpty();
  }

  private static LedgerRecord withUnknownField(int level) {
    var record = LedgerRecord.newBuilder().setAuthor("c1").setLevel(level);
    record.getAdminBuilder().getPutFabricBuilder().setUnknownFields(UNKNOWN);
    return record.build();
  }
}
