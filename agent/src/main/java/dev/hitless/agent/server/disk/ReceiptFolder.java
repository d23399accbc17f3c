package dev.hitless.agent.server.disk;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.hitless.wire.agent.Receipt;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The receipts of the latest revocations. Each is a file, numbered as they came: the marks of
 * another cluster say nothing of their age. An old and a new agent may both add to them.
 * Thread-safe.
 */
public final class ReceiptFolder {
  private static final Logger log = LoggerFactory.getLogger(ReceiptFolder.class);
  private static final int NUMBER_DIGITS = 15;
  private static final Pattern NAME = Pattern.compile("[0-9a-f]{" + NUMBER_DIGITS + "}-.*");

  private final Path folder;
  private final int maxKept;
  private final NavigableMap<String, Receipt> byName = new ConcurrentSkipListMap<>();

  /** Blocks while it reads the folder. */
  public ReceiptFolder(Path folder, int maxKept) {
    this.maxKept = maxKept;
    this.folder = folder;
    read();
  }

  /** Doesn't block. */
  Stream<Receipt> latest() {
    return byName.reversed().values().stream();
  }

  /** Takes in what another agent of the switch has stored since. */
  public void read() {
    try (Stream<Path> files = Files.list(folder)) {
      for (Path file : files.toList()) {
        read(file);
      }
    } catch (NoSuchFileException _) {
      // Nothing has been revoked.
    } catch (IOException e) {
      log.warn("Can't read {}: {}", folder, e.toString());
    }
  }

  private void read(Path file) throws IOException {
    String name = String.valueOf(file.getFileName());
    try {
      if (!byName.containsKey(name)) {
        Receipt receipt = Receipt.parseFrom(Files.readAllBytes(file));
        if (NAME.matcher(name).matches() && name.endsWith(suffixOf(receipt))) {
          byName.put(name, receipt);
        }
      }
    } catch (InvalidProtocolBufferException | NoSuchFileException _) {
      // It was never acknowledged, or has just made way for a newer one.
    }
  }

  /** Returns whether the disk has confirmed it. */
  public boolean keep(Receipt receipt) {
    String name = nameFor(receipt);
    try {
      Files.createDirectories(folder);
      try (var file = FileChannel.open(folder.resolve(name), CREATE, WRITE)) {
        var bytes = ByteBuffer.wrap(receipt.toByteArray());
        while (bytes.hasRemaining()) {
          file.write(bytes);
        }
        file.force(false);
      }
      for (String each : List.of(".", "..", "../..")) {
        try (var above = FileChannel.open(folder.resolve(each))) {
          above.force(true);
        }
      }
      byName.put(name, receipt);
      for (String old : byName.reversed().keySet().stream().skip(maxKept).toList()) {
        byName.remove(old);
        Files.deleteIfExists(folder.resolve(old));
      }
      return byName.containsKey(name);
    } catch (IOException e) {
      log.warn("Can't write {}: {}", folder, e.toString());
      return false;
    }
  }

  private String nameFor(Receipt receipt) {
    String suffix = suffixOf(receipt);
    long next = 0;
    for (String name : byName.keySet()) {
      if (name.endsWith(suffix)) {
        return name;
      }
      next = Long.parseLong(name, 0, NUMBER_DIGITS, 16) + 1;
    }
    return HexFormat.of().toHexDigits(next, NUMBER_DIGITS) + suffix;
  }

  private static String suffixOf(Receipt receipt) {
    return "-%016x-%016x-%016x"
        .formatted(
            receipt.getMark().getEpoch(), receipt.getMark().getPosition(), receipt.getSeal());
  }
}
