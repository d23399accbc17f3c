package dev.hitless.controller.access;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.wire.api.AuditEntry;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AuditFileTest {
  @TempDir Path folder;

  private static List<AuditEntry> entry(Object subject) {
    return List.of(AuditEntry.newBuilder().setSubject(subject.toString()).build());
  }

  @Test
  void fullFilesAreSetAsideAndOnlyAFewAreKept() throws Exception {
    var file = new AuditFile(folder.resolve("trail"), 1);
    for (int i = 0; i < 20; i++) {
      file.append(entry(i));
    }
    assertThat(file.latest(3)).map(AuditEntry::getSubject).containsExactly("19", "18", "17");
    assertThat(file.latest(100)).hasSize(8);
  }

  @Test
  void lineThatACrashCutShortCostsNoOtherEntry() throws Exception {
    Path path = folder.resolve("trail");
    new AuditFile(path, 1 << 20).append(entry("before"));
    Files.writeString(path, "{\"subject\":\"cu", StandardOpenOption.APPEND);
    var restarted = new AuditFile(path, 1 << 20);
    restarted.append(entry("after"));
    assertThat(restarted.latest(9)).map(AuditEntry::getSubject).containsExactly("after", "before");
  }
}
