package dev.hitless.ledger.raft;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.protobuf.CodedInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.apache.ratis.util.FileUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Drops what a loss of power left of an unsynced append, which Ratis would take for damage.
 *
 * <p>A segment is a header, entries, and then the zeros that were set aside for more. An entry is
 * its length, its bytes and a checksum. What never reached the disk is still zeros, and that tells
 * a torn entry from a damaged one. See journal/decisions/torn-log.md.
 */
final class TornTail {
  private static final Logger LOG = LoggerFactory.getLogger(TornTail.class);
  private static final byte[] HEADER = "RaftLog1".getBytes(US_ASCII);
  private static final String RATIS_LOCK = "in_use.lock";
  private static final int SECTOR_BYTES = 512;

  /** Every entry begins with its term, in a field with this tag. */
  private static final byte TERM_TAG = 8;

  private final byte[] segment;

  private TornTail(byte[] segment) {
    this.segment = segment;
  }

  /**
   * Before Ratis starts. A closed segment was synced whole, so only the open one can be torn.
   *
   * @param acknowledged an entry that was synced, so that a log which ends sooner is damaged
   * @throws OverlappingFileLockException if a controller runs on it, whose writes would look torn
   */
  static void dropIn(Path logFolder, long acknowledged) throws IOException {
    if (Files.notExists(logFolder)) {
      return;
    }
    try (var lock = FileChannel.open(logFolder.resolveSibling(RATIS_LOCK), CREATE, WRITE)) {
      if (lock.tryLock() == null) {
        throw new OverlappingFileLockException();
      }
      for (Path file : Folders.list(logFolder)) {
        if (file.getFileName().toString().matches("log_inprogress_\\d+")) {
          requireThrough(acknowledged, file);
          new TornTail(Files.readAllBytes(file)).dropFrom(file);
        }
      }
    }
  }

  /**
   * The whole entries that a segment begins with, and where they end. Zeros if it has no header.
   */
  record Extent(int entries, int bytes) {}

  static Extent extentOf(Path file) throws IOException {
    var tail = new TornTail(Files.readAllBytes(file));
    if (!Arrays.equals(Arrays.copyOf(tail.segment, HEADER.length), HEADER)) {
      return new Extent(0, 0);
    }
    int entries = 0;
    int at = HEADER.length;
    for (; tail.isWholeEntry(at); entries++) {
      at = (int) tail.endOfEntry(at);
    }
    return new Extent(entries, at);
  }

  private static void requireThrough(long acknowledged, Path file) throws IOException {
    long first = Long.parseLong(file.getFileName().toString().replaceAll("\\D", ""));
    long next = first + extentOf(file).entries();
    if (next <= acknowledged) {
      throw new IOException(
          "entry %d of %s is damaged, and entries up to %d were acknowledged"
              .formatted(next, file, acknowledged));
    }
  }

  private void dropFrom(Path file) throws IOException {
    if (!Arrays.equals(Arrays.copyOf(segment, HEADER.length), HEADER)) {
      return;
    }
    int at = HEADER.length;
    while (isWholeEntry(at)) {
      at = (int) endOfEntry(at);
    }
    if (isZero(at, segment.length)) {
      return;
    }
    if (!isTorn(at)) {
      throw new IOException("the entry at byte " + at + " of " + file + " is damaged");
    }
    LOG.warn("Dropping a write that a loss of power tore, from byte {} of {} on", at, file);
    FileUtils.truncateFile(file.toFile(), at);
  }

  /** The sectors of one write reach the disk in any order, so whole entries may follow a hole. */
  private boolean isTorn(int at) {
    int next =
        IntStream.range(at + 1, segment.length)
            .filter(this::isWholeEntry)
            .findFirst()
            .orElse(segment.length);
    int end = (int) Math.min(endOfEntry(at), next);
    for (int from = at; from < end; from = endOfSector(from)) {
      if (isZero(from, endOfSector(from))) {
        return true;
      }
    }
    return next == segment.length && (endOfEntry(at) > next || isZero(end - 1, next));
  }

  private boolean isWholeEntry(int at) {
    long end = endOfEntry(at);
    if (end > segment.length) {
      return false;
    }
    int body = at;
    while (segment[body] < 0) {
      body++;
    }
    if (segment[body + 1] != TERM_TAG) {
      return false;
    }
    int checksumAt = (int) end - Integer.BYTES;
    var checksum = new CRC32C();
    checksum.update(segment, at, checksumAt - at);
    return (int) checksum.getValue() == ByteBuffer.wrap(segment).getInt(checksumAt);
  }

  /** By the length that it gives. Beyond the segment if that can't be read. */
  private long endOfEntry(int at) {
    var input = CodedInputStream.newInstance(segment, at, segment.length - at);
    try {
      long length = Integer.toUnsignedLong(input.readRawVarint32());
      return length + at + input.getTotalBytesRead() + Integer.BYTES;
    } catch (IOException unreadable) {
      return Long.MAX_VALUE;
    }
  }

  private int endOfSector(int at) {
    return Math.min((at / SECTOR_BYTES + 1) * SECTOR_BYTES, segment.length);
  }

  private boolean isZero(int from, int until) {
    return IntStream.range(from, until).allMatch(at -> segment[at] == 0);
  }
}
