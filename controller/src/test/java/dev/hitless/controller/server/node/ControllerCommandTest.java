package dev.hitless.controller.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.trust.Authority;
import dev.hitless.wire.ledger.Retention;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

class ControllerCommandTest {
  private static final String CONFIG =
      """
      # A comment.
      name = c1  # Another.
      data-dir = unused
      certificates = %s

      member = c1=c1.example.net:7103,c1.example.net:7102
      member = c2=c2.example.net:7103,c2.example.net:7102,[::1]:7101
      member = c3=c3.example.net:7103,c3.example.net:7102
      join = false
      """;

  @TempDir Path folder;
  private final StringWriter said = new StringWriter();

  private int check(String from, String to) throws Exception {
    return run(from, to, "--check");
  }

  private int run(String from, String to, String option) throws Exception {
    Authority.in(folder).issueController("c1", List.of());
    Authority.in(folder).issueAgents(List.of("c2"));
    String text = CONFIG.formatted(folder);
    Path file = Files.writeString(folder.resolve("controller.conf"), text.replace(from, to));
    return new CommandLine(new ControllerCommand())
        .setOut(new PrintWriter(said, true))
        .setErr(new PrintWriter(said, true))
        .execute("--config", file.toString(), option);
  }

  @Test
  void goodConfigPassesTheCheck() throws Exception {
    assertThat(check("", "")).as("%s", said).isZero();
    assertThat(said.toString()).contains("The certificate of c1 lasts until");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          name = c1      | nmae = c1      | there is no setting 'nmae'
          name = c1      | name c1        | expected NAME = VALUE
          name = c1      | name = c3      | c3.pem is missing
          name = c1      | name = c2      | not for controller c2
          member = c1=   | member = c9=   | don't include c1
          member = c2=   | member = c3=   | appears twice
          c2.example.net | c2.example.net/ | is not HOST:PORT
          """)
  void mistakeInTheConfigIsNamed(String from, String to, String message) throws Exception {
    assertThat(check(from, to)).isNotZero();
    assertThat(said.toString()).contains(message);
  }

  /** If all had the flag, none would ever stand for election. */
  @Test
  void aControllerThatWaitsToBeAddedIsNotFilledFromABackup() throws Exception {
    assertThat(run("join = false", "join = true", "--restore-from=" + folder)).isNotZero();
    assertThat(said.toString()).contains("Take join out");
  }

  @Test
  void retentionFlagsReachTheCore() {
    var options =
        CommandLine.populateCommand(
            new ControllerOptions(),
            "--name=c1",
            "--data-dir=unused",
            "--certificates=unused",
            "--member=c1=c1:7103,c1:7102",
            "--keep-history-ms=600000",
            "--keep-versions=10",
            "--keep-history-bytes=3",
            "--max-commit-id-bytes=4",
            "--max-refusal-bytes=5",
            "--max-token-tenants=6",
            "--max-token-bytes=7",
            "--max-token-table-percent=8");

    assertThat(options.settings().coreSettings().retention())
        .isEqualTo(
            Retention.newBuilder()
                .setMs(600_000)
                .setVersions(10)
                .setHistoryBytes(3)
                .setCommitIdBytes(4)
                .setRefusalBytes(5)
                .setTokenTenants(6)
                .setTokenBytes(7)
                .setTokenTablePercent(8)
                .build());
  }
}
