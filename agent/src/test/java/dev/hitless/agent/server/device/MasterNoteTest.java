package dev.hitless.agent.server.device;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.hitless.agent.core.Event;
import dev.hitless.openflow.ovs.PrivateOvs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MasterNoteTest {
  private final List<Event> heard = new CopyOnWriteArrayList<>();

  @Test
  void aDatabaseThatTakesNoNoteStopsNoTakeover(@TempDir Path folder) {
    var database = new Ovsdb(folder.resolve("db.sock"));
    var bridge =
        new BridgeSettings(
            database, "br0", "", "", "", false, List.of(), "", Event.RestartAnnounced.NONE);

    try (var note = new MasterNote(bridge)) {
      assertThat(note.name(1, heard::add)).succeedsWithin(Duration.ofMinutes(1));
    }
  }

  @Test
  void theNoteIsWrittenOnceItDoes(@TempDir Path folder) throws IOException {
    Path way = folder.resolve("way");
    var bridge =
        new BridgeSettings(
            new Ovsdb(way), "br0", "", "", "", false, List.of(), "", Event.RestartAnnounced.NONE);
    try (var _ = PrivateOvs.start(folder);
        var note = new MasterNote(bridge)) {
      Files.createSymbolicLink(way, folder.resolve("db.sock"));
      note.name(1, heard::add).join();
      assertThat(note.doesNotName(2).join()).isTrue();
      Files.delete(way);
      note.name(2, heard::add).join();
      assertThat(heard).containsExactly(new Event.NoteOwed(true));

      Files.createSymbolicLink(way, folder.resolve("db.sock"));

      await().atMost(Duration.ofMinutes(1)).until(() -> heard.contains(new Event.NoteOwed(false)));
      assertThat(note.doesNotName(2).join()).isFalse();
      assertThat(note.doesNotName(1).join()).isTrue();
    }
  }
}
