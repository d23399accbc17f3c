package dev.hitless.lab.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hitless.lab.LabException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WorkloadTest {
  @TempDir Path dir;

  @Test
  void fabricAloneIsAWorkload() throws IOException {
    Workload workload = with("notes.txt", "");

    assertThat(workload.tenantFiles()).isEmpty();
    assertThat(workload.commits()).isEmpty();
    assertThat(workload.probes()).isEmpty();
    assertThat(workload.faults()).isEmpty();
  }

  @Test
  void killedControllerKeepsItsDiskByDefault() throws IOException {
    Workload workload =
        with("faults.jsonl", "{'atMs': 5, 'do': 'killController', 'target': 'all', 'forMs': 9}");

    assertThat(workload.faults())
        .containsExactly(
            new Workload.Scheduled(
                5,
                new Fault.KillController(Fault.Target.ALL, Duration.ofMillis(9), Fault.Disk.KEPT),
                false,
                Long.MAX_VALUE));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          'do': 'flood'                                                   | flood
          'do': 'killAgents', 'switches': ['nowhere'], 'forMs': 1         | nowhere
          'do': 'killAgents', 'switches': ['leaf']                        | forMs
          'do': 'cutLink', 'switch': 'leaf', 'port': 3, 'forMs': 1        | port 3
          'do': 'pauseController', 'target': 'boss', 'forMs': 1           | boss
          'do': 'killController', 'target': 'all', 'forMs': 1, 'disk': 'empty' | majority
          """)
  void badFaultIsNamedWithItsLine(String fields, String complaint) throws IOException {
    Workload workload = with("faults.jsonl", "\n{'atMs': 0, " + fields + "}");

    assertThatThrownBy(workload::faults)
        .isInstanceOf(LabException.class)
        .hasMessageContainingAll("faults.jsonl, line 2", complaint);
  }

  @Test
  void commitKeepsItsTimeoutAndOneThatIsNoRequestKeepsItsText() throws IOException {
    List<CommitLine> commits =
        with(
                "commits.jsonl",
                """
                {'atMs': 1, 'tenant': 'a', 'class': 'small', 'timeoutMs': 70, 'note': 'x'}
                {'atMs': 2, 'tenant': 'a', 'expect': 'refuse', 'put': {'rules': [{'priority': -1}]}}
                """)
            .commits();

    assertThat(commits.getFirst().request("r").getTimeoutMs()).isEqualTo(70);
    assertThat(commits.getFirst().label()).isEqualTo("small");
    assertThat(commits.getFirst().unparsed()).isNull();
    assertThat(commits.getLast().unparsed()).contains("-1");
  }

  private Workload with(String file, String lines) throws IOException {
    Files.writeString(
        dir.resolve("fabric.json"), "{\"switches\": [{\"id\": \"leaf\", \"capacity\": 10}]}");
    Files.writeString(dir.resolve(file), lines.replace('\'', '"'));
    return Workload.in(dir);
  }
}
