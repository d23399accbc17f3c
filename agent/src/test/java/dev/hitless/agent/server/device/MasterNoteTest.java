package dev.hitless.agent.server.device;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.hitless.openflow.ovs.PrivateOvs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MasterNoteTest {
  @Test
  void aDatabaseThatTakesNoNoteStopsNoTakeover(@TempDir Path folder) {
    var database = new Ovsdb(folder.resolve("db.sock"));
    var bridge = new BridgeSettings(database, "br0", "", "", "", false, List.of(), "");

    try (var note = new MasterNote(bridge)) {
      assertThat(note.name(1)).succeedsWithin(Duration.ofMinutes(1));
    }
  }

  @Test
  void theNoteIsWrittenOnceItDoes(@TempDir Path folder) throws IOException {
    Path way = folder.resolve("way");
    var bridge = new BridgeSettings(new Ovsdb(way), "br0", "", "", "", false, List.of(), "");
    try (var _ = PrivateOvs.start(folder);
        var note = new MasterNote(bridge)) {
      Files.createSymbolicLink(way, folder.resolve("db.sock"));
      note.name(1).join();
      assertThat(note.namesOtherThan(2).join()).isTrue();
      Files.delete(way);
      note.name(2).join();

      Files.createSymbolicLink(way, folder.resolve("db.sock"));

      await().atMost(Duration.ofMinutes(1)).until(() -> !note.namesOtherThan(2).join());
      assertThat(note.namesOtherThan(1).join()).isTrue();
    }
  }
}
