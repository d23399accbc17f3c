package dev.hitless.agent.server.device;

import static org.assertj.core.api.Assertions.assertThat;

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

    assertThat(new MasterNote(bridge).name(1)).succeedsWithin(Duration.ofMinutes(1));
  }
}
