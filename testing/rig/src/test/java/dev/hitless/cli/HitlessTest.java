package dev.hitless.cli;

import static dev.hitless.cli.Finished.inProcess;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.cli.session.OperatorCommand;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

class HitlessTest {
  @TempDir private Path scratch;

  @Test
  void namingACommandBuildsOnlyThatOne() {
    for (var command : Hitless.COMMANDS) {
      assertThat(Hitless.commandLine(command.getKey()).getSubcommands())
          .containsOnlyKeys(command.getKey());
    }
  }

  @Test
  void everyCommandHasHelp() {
    for (var command : Hitless.COMMANDS) {
      assertThat(inProcess(command.getKey(), "--help").succeeded())
          .contains("hitless " + command.getKey());
    }
  }

  @Test
  void everyOperatorCommandHasAnExample() {
    for (CommandLine command : Hitless.commandLine().getSubcommands().values()) {
      if (command.getCommand() instanceof OperatorCommand) {
        assertThat(Stream.concat(Stream.of(command), command.getSubcommands().values().stream()))
            .allSatisfy(
                each ->
                    assertThat(each.getUsageMessage())
                        .containsPattern(
                            "(?s)Examples?:.*" + each.getCommandSpec().qualifiedName()));
      }
    }
  }

  @Test
  void completionKnowsNestedCommandsAndFlags() {
    assertThat(inProcess("completion").succeeded())
        .contains("cluster_handover", "--confirm-within");
  }

  @Test
  void mistakeInANetworkIsReportedWithoutACluster() throws IOException {
    Path file = Files.writeString(scratch.resolve("net.yaml"), "tenant: a\nendpoint: {}\n");
    assertThat(inProcess("apply", "-f", file.toString()).exitedWith(1))
        .contains("net.yaml:2:", "Did you mean endpoints?");
  }

  @Test
  void unknownFieldInAChangeIsNamed() throws IOException {
    Path file = Files.writeString(scratch.resolve("c.json"), "{\"tenant\": \"a\", \"putt\": {}}");
    assertThat(inProcess("apply", "-f", file.toString()).exitedWith(1)).contains("c.json", "putt");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      value = {
        "apply | {'tenant': 'a', 'put': {'rules': [], 'rules': []}} | Duplicate field 'rules'",
        "apply | {'tenant': 'a', 'put': {}}, 'delete': {}} | not valid JSON",
        "apply | /* why */ {'tenant': 'a'} | not valid JSON at line 1",
        "apply | {'tenant': 'a', 'baseVersion': 1, 'base_version': 2} | given twice",
        "plan | {'tenant': 'a'} {'tenant': 'b'} | there is more after",
        "fabric apply | {'switches': [], 'switches': []} | Duplicate field 'switches'"
      })
  void aFileThatTheApiWouldRefuseIsNotSent(String command, String json, String complaint)
      throws IOException {
    Path file = Files.writeString(scratch.resolve("c.json"), json.replace('\'', '"'));
    String[] words =
        Stream.concat(Stream.of(command.split(" ")), Stream.of("-f", file.toString()))
            .toArray(String[]::new);

    assertThat(inProcess(words).exitedWith(1)).contains("c.json", complaint);
  }

  @Test
  void timeNeedsAUnit() {
    assertThat(inProcess("rollback", "shop", "--confirm-within", "10").exitedWith(2))
        .contains("10m", "See: hitless rollback --help")
        .hasLineCount(2);
  }
}
