package dev.hitless.ledger.raft;

import dev.hitless.trust.PrivateFiles;
import dev.hitless.wire.replication.Acquaintances;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;

/**
 * Lets {@link MemberReferences} outlast a restart at either end. Without the file two members may
 * fail to meet, and nothing worse, so no failure of it stops the member. For one thread.
 */
final class AcquaintanceFile {
  private final Path folder;
  private final Path file;
  private Acquaintances stored;

  AcquaintanceFile(Path folder) {
    this.folder = folder;
    file = folder.resolve("acquaintances");
    try {
      stored = Acquaintances.parseFrom(Files.readAllBytes(file));
    } catch (IOException _) {
      stored = Acquaintances.getDefaultInstance();
    }
  }

  Acquaintances stored() {
    return stored;
  }

  void store(Acquaintances current) {
    if (current.equals(stored) || Thread.currentThread().isInterrupted()) {
      return;
    }
    try {
      Path draft = folder.resolve("acquaintances.tmp");
      Files.deleteIfExists(draft);
      Folders.sync(Files.write(Files.createFile(draft, PrivateFiles.FILE), current.toByteArray()));
      Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
      Folders.sync(folder);
      stored = current;
    } catch (IOException _) {
      // The next roll call tries again.
    }
  }
}
