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

  @Test
  void timeNeedsAUnit() {
    assertThat(inProcess("rollback", "shop", "--confirm-within", "10").exitedWith(2))
        .contains("10m", "See: hitless rollback --help")
        .hasLineCount(2);
  }
}
