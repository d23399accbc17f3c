package dev.hitless.openflow.plane;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class CommandTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "switch leaf-1 20000 unix:/a folder/leaf-1.sock",
        "switch leaf-1 2147483647 unix:leaf-1.sock",
        "link leaf-1 49 spine-1 1 tcp:10.0.0.2:7200",
        "limit leaf-1 4 65",
        "cut leaf-1 49",
        "power-off leaf-1"
      })
  void aLineReadsBackAsItWasWritten(String line) {
    assertThat(Command.parse(line)).hasToString(line);
  }

  @ParameterizedTest
  @CsvSource(
      quoteCharacter = '"',
      value = {
        "explode leaf-1, unknown command 'explode'",
        "cut leaf-1, expected 'cut ID PORT'",
        "cut leaf-1 0, port 0 is not between",
        "pause Leaf, 'Leaf' is not a switch id",
        "switch leaf-1 many unix:/s, 'many' is not a number",
        "switch leaf-1 2147483648 unix:/s, '2147483648' is not a number",
        "switch leaf-1 1 tcp:host:70000, neither unix:PATH nor tcp:HOST:PORT"
      })
  void aBadLineSaysWhatIsWrong(String line, String complaint) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Command.parse(line))
        .withMessageContaining(complaint);
  }
}
