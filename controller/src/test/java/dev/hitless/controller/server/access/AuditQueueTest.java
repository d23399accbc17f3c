package dev.hitless.controller.server.access;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.wire.api.AuditEntry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AuditQueueTest {
  @Test
  void aMendedDiskGetsTheEntriesThatItRefusedAndTheNumberThatDidNotFitInMemory(@TempDir Path folder)
      throws IOException {
    Path file = Files.createDirectory(folder.resolve("denials.jsonl"));
    List<Runnable> writes = new ArrayList<>();
    var queue = new AuditQueue(file, writes::add, new Object());
    queue.reportGapsAs(count -> entry("missing: " + count));
    for (int n = 0; n < 10_003; n++) {
      var _ = queue.add(entry("denial " + n));
    }
    writes.removeFirst().run();
    assertThat(queue.lostCount()).isEqualTo(10_003);

    Files.delete(file);
    queue.retryRefused();
    writes.removeFirst().run();

    List<String> lines = Files.readAllLines(file);
    assertThat(lines).hasSize(10_001);
    assertThat(lines.getFirst()).contains("denial 0");
    assertThat(lines.getLast()).contains("missing: 3");
  }

  private static AuditEntry entry(String detail) {
    return AuditEntry.newBuilder().setDetail(detail).build();
  }
}
