package dev.hitless.controller.core;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.hitless.wire.ledger.AdminRecord;
import dev.hitless.wire.ledger.Setting;
import org.junit.jupiter.api.Test;

class TokenMakerTest extends ThreeSwitches {
  @Test
  void aCallThatWasLetInEarlierMakesNoTokenOnceItsOwnIsRevoked() {
    store(token("maker"));
    store(token("early").setMakerKey("token/maker"));

    store(token("maker").clearValue());
    store(token("late").setMakerKey("token/maker"));

    assertThat(bench.ledger().settingKeysUnder("token/")).containsExactly("token/early");
  }

  private static Setting.Builder token(String name) {
    return Setting.newBuilder().setKey("token/" + name).setValue(ByteString.copyFromUtf8(name));
  }

  private void store(Setting.Builder setting) {
    bench.await(bench.administer(AdminRecord.newBuilder().setSetting(setting)));
  }
}
