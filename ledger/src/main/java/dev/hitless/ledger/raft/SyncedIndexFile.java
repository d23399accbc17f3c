package dev.hitless.ledger.raft;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;

/**
 * A file in which a lone voter notes how far its log was synced, before it acts on that. A sector
 * that turns to zeros looks like a torn write, and no other member has the entries that it held.
 */
final class SyncedIndexFile {
  private static final String FILE = "acknowledged";
  private static final int BYTES = 2 * Long.BYTES;

  private final Path logFolder;
  private long noted = -1;

  SyncedIndexFile(Path logFolder) {
    this.logFolder = logFolder;
  }

  /** The index of an entry that can't be torn. -1 if there is no note. */
  static long in(Path logFolder) throws IOException {
    Path file = logFolder.resolve(FILE);
    var note = ByteBuffer.wrap(Files.exists(file) ? Files.readAllBytes(file) : new byte[0]);
    if (note.limit() == 0) {
      return -1;
    } else if (note.limit() != BYTES || note.getLong(0) != ~note.getLong(Long.BYTES)) {
      throw new IOException(
          file
              + " is damaged, so nothing shows that the log has all that was acknowledged. To start"
              + " with what it has, delete that file");
    }
    return note.getLong(0);
  }

  /** The caller syncs the folder. */
  synchronized void note(long index) throws IOException {
    if (index > noted) {
      Path note = logFolder.resolve(FILE);
      // A loss of power can leave zeros in a new file, but tears no sector of an old one.
      Path written =
          Files.exists(note) && Files.size(note) > 0 ? note : logFolder.resolve(FILE + ".tmp");
      try (var file = FileChannel.open(written, CREATE, WRITE)) {
        file.write(ByteBuffer.allocate(BYTES).putLong(index).putLong(~index).flip());
        file.force(false);
      }
      if (!written.equals(note)) {
        Files.move(written, note, StandardCopyOption.ATOMIC_MOVE);
      }
      noted = index;
    }
  }
}
