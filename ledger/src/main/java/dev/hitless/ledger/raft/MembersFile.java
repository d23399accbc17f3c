package dev.hitless.ledger.raft;

import java.io.FileInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.thirdparty.com.google.protobuf.InvalidProtocolBufferException;

/**
 * Guards Ratis's file of the members, which is their only record once the log has been purged.
 * Ratis ignores a failure to read or write it, and replaces it even by a draft that it failed to
 * write. Thread-safe.
 */
final class MembersFile {
  private final Path file;

  /** A hard link to the last whole file, which can be put back on a disk that has no room. */
  private final Path lastWhole;

  private boolean hasBeenWritten;

  MembersFile(LogSettings settings) {
    file = RatisSettings.logFolder(settings).resolve("raft-meta.conf");
    lastWhole = settings.directory().resolve("members.link");
  }

  /** Before Ratis starts, since it would go by the settings instead. */
  synchronized void requireReadable() throws IOException {
    if (!Files.notExists(file)) {
      storedIndex();
    }
  }

  /** Once the folder is locked. An earlier process's link may be to an outdated list. */
  synchronized void link() throws IOException {
    Files.deleteIfExists(lastWhole);
    hasBeenWritten = Files.exists(file);
    if (hasBeenWritten) {
      Files.createLink(lastWhole, file);
    }
  }

  /** After Ratis has applied the list at that index. On a failure, the file is as it was before. */
  synchronized void requireStored(long index) throws IOException {
    try {
      // A snapshot that is being received may have brought a later one.
      if (storedIndex() < index) {
        throw new IOException(file + " still has an earlier list");
      }
    } catch (IOException e) {
      putBack();
      throw new IOException("the list of members can't be stored: " + e.getMessage());
    }
    link();
  }

  /** Replaces the list that Ratis starts with, unless its log has a later one. */
  synchronized void store(LogEntryProto list) throws IOException {
    Folders.replace(file, file.resolveSibling("members.tmp"), list.toByteArray());
    link();
  }

  private void putBack() throws IOException {
    if (hasBeenWritten) {
      Files.move(lastWhole, file, StandardCopyOption.ATOMIC_MOVE);
      link();
    } else {
      Files.deleteIfExists(file);
    }
    Folders.sync(file.resolveSibling(""));
  }

  private long storedIndex() throws IOException {
    // Unlike a channel, this stream outlasts an interrupt.
    try (var in = new FileInputStream(file.toFile())) {
      LogEntryProto list = LogEntryProto.parseFrom(in.readAllBytes());
      if (list.getConfigurationEntry().getPeersCount() == 0) {
        throw new IOException(file + " names no member");
      }
      return list.getIndex();
    } catch (InvalidProtocolBufferException e) {
      throw new IOException(file + " is no list of members: " + e.getMessage());
    }
  }
}
