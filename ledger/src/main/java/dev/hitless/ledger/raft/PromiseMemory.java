package dev.hitless.ledger.raft;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.hitless.ledger.gate.LogPosition;
import dev.hitless.ledger.gate.Promises;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.zip.CRC32C;

/**
 * A member's {@link Promises} in the machine's shared memory. That outlasts the process however it
 * ends, and is in no backup or snapshot of a disk. Writing takes no system call. Not thread-safe.
 */
final class PromiseMemory {
  static final Path SHARED_MEMORY = Path.of("/dev/shm");

  /** The member may have run elsewhere since, and releases before 0.5 keep no {@link Lineages}. */
  static final Duration LIFETIME = Duration.ofMinutes(10);

  private static final String PREFIX = "hitless-promises-";
  private static final int CHECKED_BYTES = 4 * Long.BYTES;
  private static final int BYTES = CHECKED_BYTES + Long.BYTES;

  private final ByteBuffer shared;
  private final String name;

  private PromiseMemory(Path file, ByteBuffer shared) {
    name = file.getFileName().toString();
    this.shared = shared;
  }

  /**
   * Opens the file of this member and this very folder, for which no copy of the folder will do.
   * Whatever was noted for only one of the two will now be out of date, and is deleted.
   */
  static PromiseMemory open(Path memory, Member member, Path folder, long nowMs)
      throws IOException {
    if (!Files.getFileStore(memory).type().equals("tmpfs")) {
      throw new IOException(memory + " is not a tmpfs");
    }
    var identity = Files.readAttributes(folder, BasicFileAttributes.class);
    String ofMember = digestOf(member);
    String ofFolder = digest(identity.fileKey() + " " + identity.creationTime());
    Path own = memory.resolve(PREFIX + ofMember + "-" + ofFolder);
    try (var files = Files.newDirectoryStream(memory, PREFIX + "*")) {
      for (Path file : files) {
        String name = file.getFileName().toString();
        if (!file.equals(own)
            && (name.contains(ofMember) || name.contains(ofFolder) || isAbandoned(file, nowMs))) {
          Files.deleteIfExists(file);
        }
      }
    }
    return map(own);
  }

  /** Deletes that member's notes, of whichever folder. */
  static void delete(Path memory, Member member) throws IOException {
    try (var files = Files.newDirectoryStream(memory, PREFIX + digestOf(member) + "*")) {
      for (Path file : files) {
        Files.deleteIfExists(file);
      }
    }
  }

  private static PromiseMemory map(Path file) throws IOException {
    boolean inherited = Files.exists(file, NOFOLLOW_LINKS) && isOfThisUser(file);
    if (!inherited) {
      Files.deleteIfExists(file);
    }
    var options = Set.of(READ, WRITE, inherited ? NOFOLLOW_LINKS : CREATE_NEW);
    var onlyOwner =
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------"));
    try (var channel = FileChannel.open(file, options, onlyOwner)) {
      if (channel.size() < BYTES) {
        // If the memory is full, this fails where a write to the mapping would crash.
        channel.write(ByteBuffer.allocate(BYTES));
      }
      return new PromiseMemory(file, channel.map(FileChannel.MapMode.READ_WRITE, 0, BYTES));
    }
  }

  /** Every user may make files there. */
  static boolean isOfThisUser(Path file) throws IOException {
    return Files.isRegularFile(file, NOFOLLOW_LINKS)
        && Files.getOwner(file, NOFOLLOW_LINKS).equals(Files.getOwner(Path.of("/proc/self")));
  }

  private static boolean isAbandoned(Path file, long nowMs) throws IOException {
    try {
      return isOfThisUser(file)
          && !isRecent(Files.getLastModifiedTime(file).toMillis(), nowMs)
          && parse(Files.readAllBytes(file), nowMs).isEmpty();
    } catch (NoSuchFileException _) {
      return false;
    }
  }

  /** Empty if nothing was written, or too long ago, or the writer died half-way. */
  Optional<Promises> read(long nowMs) {
    byte[] bytes = new byte[BYTES];
    shared.get(0, bytes);
    return parse(bytes, nowMs);
  }

  void write(Promises promises, long nowMs) {
    var note = ByteBuffer.allocate(BYTES).putLong(nowMs).putLong(promises.term());
    note.putLong(promises.entry().term()).putLong(promises.entry().index());
    shared.put(0, note.putLong(checksum(note.array())).array());
  }

  void clear() {
    shared.put(0, new byte[BYTES]);
  }

  private static Optional<Promises> parse(byte[] bytes, long nowMs) {
    var note = ByteBuffer.wrap(bytes);
    return bytes.length == BYTES
            && note.getLong(CHECKED_BYTES) == checksum(bytes)
            && isRecent(note.getLong(), nowMs)
        ? Optional.of(new Promises(note.getLong(), new LogPosition(note.getLong(), note.getLong())))
        : Optional.empty();
  }

  private static boolean isRecent(long thenMs, long nowMs) {
    return Math.abs(nowMs - thenMs) < LIFETIME.toMillis();
  }

  private static long checksum(byte[] bytes) {
    var sum = new CRC32C();
    sum.update(bytes, 0, CHECKED_BYTES);
    return sum.getValue();
  }

  String name() {
    return name;
  }

  static String digestOf(Member member) {
    return digest(member.name() + "=" + member.address());
  }

  private static String digest(String text) {
    return UUID.nameUUIDFromBytes(text.getBytes(UTF_8)).toString();
  }
}
