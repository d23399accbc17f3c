package dev.hitless.ledger.raft;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.hitless.wire.replication.MemberNote;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.time.Instant;

/**
 * A member's {@link MemberNote} in the machine's shared memory, where it outlasts the loss of the
 * disk, or on the system's own disk, where it outlasts a reboot too. Unlike a {@link PromiseMemory}
 * it only says whom a start must wait for, and never expires.
 */
record MemberMemory(Path file) {
  /** A service of systemd has a private /var/tmp, which is emptied at every stop. */
  static final Path SYSTEM_DISK =
      Path.of(System.getenv().getOrDefault("CACHE_DIRECTORY", "/var/tmp"));

  private static final String PREFIX = "hitless-members-";
  private static final Duration KEPT_WITHOUT_A_FOLDER = Duration.ofHours(1);

  static MemberMemory of(Path memory, Member member) {
    return new MemberMemory(memory.resolve(PREFIX + PromiseMemory.digestOf(member)));
  }

  /** Deletes the notes of other members whose folders are gone. */
  void dropAbandoned() throws IOException {
    try (var files = Files.newDirectoryStream(file.getParent(), PREFIX + "*")) {
      for (Path other : files) {
        if (!other.equals(file) && new MemberMemory(other).isAbandoned()) {
          Files.deleteIfExists(other);
        }
      }
    }
  }

  private boolean isAbandoned() throws IOException {
    try {
      Instant written = Files.getLastModifiedTime(file, NOFOLLOW_LINKS).toInstant();
      if (!PromiseMemory.isOfThisUser(file)
          || written.plus(KEPT_WITHOUT_A_FOLDER).isAfter(Instant.now())) {
        return false;
      }
      String folder = read().getFolder();
      return folder.isEmpty() || Files.notExists(Path.of(folder));
    } catch (NoSuchFileException _) {
      return false;
    }
  }

  MemberNote read() throws IOException {
    try {
      return PromiseMemory.isOfThisUser(file)
          ? MemberNote.parseFrom(Files.readAllBytes(file))
          : MemberNote.getDefaultInstance();
    } catch (InvalidProtocolBufferException _) {
      return MemberNote.getDefaultInstance();
    }
  }

  void write(MemberNote note) throws IOException {
    Files.move(draftOf(note), file, StandardCopyOption.ATOMIC_MOVE);
  }

  void writeAndSync(MemberNote note) throws IOException {
    Path draft = draftOf(note);
    Folders.sync(draft);
    Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
    Folders.sync(requireNonNull(file.getParent()));
  }

  private Path draftOf(MemberNote note) throws IOException {
    Path draft = Files.createTempFile(file.getParent(), PREFIX, ".tmp");
    // Unlike a channel, a stream isn't closed when Ratis interrupts an election.
    try (var out = new FileOutputStream(draft.toFile())) {
      note.writeTo(out);
    }
    return draft;
  }
}
