package dev.hitless.controller.core.compile;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.hitless.network.source.EditableFile;
import dev.hitless.network.source.FileEdit;
import dev.hitless.network.source.NetworkText;
import dev.hitless.policy.TenantId;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ParsedFilesTest {
  private static final TenantId ACME = new TenantId("acme");
  private static final ByteString PRESENT = ByteString.copyFromUtf8("present");
  private static final int DRAFTS = 30;

  private final ParsedFiles parsedFiles = new ParsedFiles();

  private static String machine(int n) {
    return "m%d: {switch: leaf, port: %d, vlan: 1, address: 10.0.%d.%d}"
        .formatted(n, n + 1, n / 256, n % 256);
  }

  private EditableFile present(int machines) {
    String endpoints =
        IntStream.range(0, machines)
            .mapToObj(ParsedFilesTest::machine)
            .collect(Collectors.joining("\n  ", "\n  ", "\n"));
    EditableFile file = EditableFile.read("network", "tenant: acme\nendpoints:" + endpoints);
    parsedFiles.add(ACME, PRESENT, file);
    return file;
  }

  private static ByteString digestOf(int draft) {
    return ByteString.copyFromUtf8("draft " + draft);
  }

  private long draftsKept() {
    return IntStream.range(0, DRAFTS)
        .filter(draft -> parsedFiles.find(ACME, digestOf(draft)).isPresent())
        .count();
  }

  @Test
  void largeDraftsMakeWayForEachOtherAndNotForThePresentFile() {
    present(100);
    for (int draft = 0; draft < DRAFTS; draft++) {
      var edit = FileEdit.parse("{groups: {g%d: [%s]}}".formatted(draft, "m0, ".repeat(60_000)));
      NetworkText text = parsedFiles.find(ACME, PRESENT).orElseThrow().text().after(edit);
      parsedFiles.add(ACME, digestOf(draft), EditableFile.readEdited("network", text, edit).file());
    }

    assertThat(draftsKept()).isBetween(1L, DRAFTS / 2L);
    assertThat(parsedFiles.find(ACME, PRESENT)).isPresent();
  }

  @Test
  void draftsOfMachinesShareTheirMemoryAndAllStay() {
    EditableFile file = present(10_000);
    for (int draft = 0; draft < DRAFTS; draft++) {
      var edit = FileEdit.parse("{endpoints: {%s}}".formatted(machine(10_000 + draft)));
      file = file.after(edit, file.text().after(edit)).orElseThrow();
      parsedFiles.add(ACME, digestOf(draft), file);
    }

    assertThat(draftsKept()).isEqualTo(DRAFTS);
  }
}
