package dev.hitless.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Commands that the guides show are parsed, and not run. */
class DocumentedCommandsTest {
  private static final String SAMPLES = "../../packaging/etc/";

  @ParameterizedTest
  @ValueSource(
      strings = {
        "adopting",
        "agent",
        "getting-started",
        "install",
        "lab",
        "ledger",
        "networks",
        "neutron",
        "peering",
        "security",
        "switch",
        "testing",
        "workloads"
      })
  void everyCommandAndOptionExists(String page) throws IOException {
    List<List<String>> commands =
        Guide.at(Path.of("../../docs", page + ".md")).blocks().stream()
            .flatMap(String::lines)
            .filter(line -> !line.contains("…"))
            .map(line -> line.replace("--config /etc/hitless/", "--config " + SAMPLES))
            .flatMap(line -> Guide.commandsIn(line).stream())
            .toList();

    assertThat(commands).isNotEmpty().allSatisfy(DocumentedCommandsTest::assertParses);
  }

  @Test
  void theAgentTakesItsSampleFlags() {
    assertParses(List.of("agent", "@" + SAMPLES + "agent.args"));
  }

  private static void assertParses(List<String> words) {
    String[] arguments = words.toArray(String[]::new);
    assertThatCode(() -> Hitless.commandLine(arguments).parseArgs(arguments))
        .doesNotThrowAnyException();
  }
}
