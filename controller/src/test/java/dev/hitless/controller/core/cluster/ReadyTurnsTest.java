package dev.hitless.controller.core.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.wire.ledger.AdminRecord;
import dev.hitless.wire.ledger.AdminRecord.KindCase;
import dev.hitless.wire.ledger.LedgerRecord;
import dev.hitless.wire.ledger.Setting;
import dev.hitless.wire.ledger.SwitchesReady;
import org.junit.jupiter.api.Test;

/** A distant controller keeps coming second with its word that switches are ready. */
class ReadyTurnsTest {
  private static final AdminRecord READY =
      AdminRecord.newBuilder().setSwitchesReady(SwitchesReady.getDefaultInstance()).build();
  private static final AdminRecord SETTING =
      AdminRecord.newBuilder().setSetting(Setting.getDefaultInstance()).build();

  private final AdminTurns turns = new AdminTurns();

  @Test
  void noCallerWaitsForItWhileAnotherSaysTheSame() {
    loseThriceTo(READY);

    assertThat(turns.mustYield("near", KindCase.ISOLATE, 0)).isFalse();
  }

  @Test
  void callersWaitForItIfTheirChangesCameFirst() {
    loseThriceTo(SETTING);

    assertThat(turns.mustYield("near", KindCase.SETTING, 0)).isTrue();
  }

  private void loseThriceTo(AdminRecord winner) {
    for (int round = 0; round < 3; round++) {
      turns.onApplied(by("near", winner), false, 0);
      turns.onApplied(by("far", READY), true, 0);
    }
  }

  private static LedgerRecord by(String author, AdminRecord record) {
    return LedgerRecord.newBuilder().setAuthor(author).setAdmin(record).build();
  }
}
