package dev.hitless.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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
      assertThat(run(command.getKey(), "--help").succeeded())
          .contains("hitless " + command.getKey());
    }
  }

  @Test
  void completionKnowsNestedCommandsAndFlags() {
    assertThat(run("completion").succeeded()).contains("cluster_handover", "--confirm-within");
  }

  @Test
  void mistakeInANetworkIsReportedWithoutACluster() throws IOException {
    Path file = Files.writeString(scratch.resolve("net.yaml"), "tenant: a\nendpoint: {}\n");
    assertThat(run("apply", "-f", file.toString()).exitedWith(1))
        .contains("net.yaml:2:", "Did you mean endpoints?");
  }

  @Test
  void unknownFieldInAChangeIsNamed() throws IOException {
    Path file = Files.writeString(scratch.resolve("c.json"), "{\"tenant\": \"a\", \"putt\": {}}");
    assertThat(run("apply", "-f", file.toString()).exitedWith(1)).contains("c.json", "putt");
  }

  @Test
  void timeNeedsAUnit() {
    assertThat(run("rollback", "shop", "--confirm-within", "10").exitedWith(2)).contains("10m");
  }

  private static Finished run(String... args) {
    var out = new StringWriter();
    var err = new StringWriter();
    int code =
        Hitless.commandLine(args)
            .setOut(new PrintWriter(out, true))
            .setErr(new PrintWriter(err, true))
            .execute(args);
    return new Finished(code, out.toString(), err.toString());
  }
}
