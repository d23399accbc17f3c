package dev.hitless.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.net.URI;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClientSettingsTest {
  private static ClientSettings with(String token) {
    return new ClientSettings(
        List.of(URI.create("https://localhost:7100")), Optional.empty(), Optional.of(token));
  }

  @Test
  void aTokenMayEndAsItsFileDoes() {
    assertThat(with("secret\r\n").token()).hasValue("secret");
  }

  @ParameterizedTest
  @ValueSource(strings = {"secret\nsecret", "secret\u00e9", "\ufeffsecret", "secret\0"})
  void whatAHeaderCannotCarryIsRefusedAndNotRepeated(String token) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> with(token))
        .withMessageNotContaining("secret");
  }
}
