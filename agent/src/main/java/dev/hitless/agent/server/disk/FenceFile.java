package dev.hitless.agent.server.disk;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;

import dev.hitless.agent.core.Event;
import dev.hitless.agent.core.Successor;
import dev.hitless.policy.ClusterId;
import dev.hitless.policy.Epoch;
import dev.hitless.protocol.FormatLevel;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.zip.CRC32;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The highest epoch and generation that any agent of one switch has stored, and the cluster that it
 * last served. Every call blocks until the disk has confirmed.
 *
 * <p>An old and a new agent use the file at the same time, and either may be paused at any point.
 * So neither waits for the other, and nothing is overwritten: each value is appended as a line, and
 * the highest counts. A year of weekly upgrades adds a few kilobytes.
 *
 * <p>An instance is one agent's. It puts its name after each generation, as {@code generation 5 to
 * NAME}. Older files have lines with no name.
 *
 * <p>Every read throws if the file names a format level that this release doesn't understand.
 */
public final class FenceFile {
  private static final Logger log = LoggerFactory.getLogger(FenceFile.class);
  private static final Pattern LINE =
      Pattern.compile(
          "((epoch|generation|cluster|level|released) (\\d{1,20})(?: to (\\d{1,20}))?) (\\w+)");
  private static final String NO_CLUSTER = "cluster 0";

  private final Path folder;
  private final Path file;
  private final AgentLockFile agentLockFile;
  private volatile boolean hasClaimed;

  /** As the file was last read. */
  private volatile String lastClusterLine = "";

  public FenceFile(Path folder) {
    this.folder = folder.toAbsolutePath();
    file = this.folder.resolve("fence");
    agentLockFile = new AgentLockFile(this.folder);
  }

  /** Beside the folder, because some tools can't copy a folder that holds a socket. */
  public Path handoverSocket() {
    return folder.resolveSibling(folder.getFileName() + "@handover");
  }

  public HearingSocket hearingSocket() {
    return new HearingSocket(folder.resolveSibling(folder.getFileName() + "@hearing"));
  }

  public FenceFile forAnotherAgent() {
    return new FenceFile(folder);
  }

  /** No other agent has it. */
  public long agentName() {
    return agentLockFile.name();
  }

  /** From now on, the others take this agent for dead. Doesn't block. */
  public void leave() {
    agentLockFile.end();
  }

  /** A seal of 0 is none. */
  public Event.Stored storeEpoch(Epoch epoch, long seal) throws IOException {
    append("epoch " + epoch + (seal == 0 ? "" : " to " + Long.toUnsignedString(seal)));
    return new Event.Stored();
  }

  /** The line counts only if that epoch is the highest before it, so a late one does no harm. */
  public Event.Stored replaceEpoch(Epoch stray, Epoch next) throws IOException {
    append("released " + stray + " to " + next);
    return new Event.Stored();
  }

  /**
   * Of several agents that store one generation, at most one finds no line but its own. Also makes
   * the file's name durable, since a generation is always stored first.
   */
  public Event.Reply storeGeneration(long generation) throws IOException {
    Files.createDirectories(folder);
    agentLockFile.show();
    append("generation " + generation + " to " + agentLockFile.name());
    hasClaimed = true;
    // Any folder above that this user can write to may have been made just now.
    for (Path each = folder.toRealPath();
        each != null && Files.isWritable(each) && Files.isReadable(each);
        each = each.getParent()) {
      force(each);
    }
    long claims =
        Files.readAllLines(file, StandardCharsets.ISO_8859_1).stream()
            .filter(line -> line.startsWith("generation " + generation + " "))
            .count();
    return claims > 1 ? new Event.Taken() : new Event.Stored();
  }

  public Event.Stored storeCluster(ClusterId cluster) throws IOException {
    lastClusterLine = "";
    append("cluster " + Long.toUnsignedString(cluster.value()));
    return new Event.Stored();
  }

  /**
   * Releases that are too old for that level then read cluster 0: the first takes a line's first
   * number, and those up to the third skip the level's line. Nothing is added if it is there
   * already.
   */
  public Event.Stored hideCluster(ClusterId cluster, int level) throws IOException {
    String value = "level " + level + " to " + Long.toUnsignedString(cluster.value());
    if (!value.equals(lastClusterLine)) {
      append(List.of(NO_CLUSTER, value));
    }
    return new Event.Stored();
  }

  /**
   * Skips a damaged line. Either power was lost before it was acknowledged, or the disk has lost
   * it, which controllers allow for by reading the ledger after each hello.
   */
  public Event.DiskRead read() throws IOException {
    boolean expectsOwnLine = hasClaimed;
    var claimants = new ArrayList<Long>();
    Event.DiskRead values = readValues(claimants);
    Set<Long> running = runningAmong(claimants);
    return expectsOwnLine
        ? values.with(
            Successor.of(agentLockFile.name(), claimants, running::contains),
            agentLockFile.isOusted() || mayHaveLeftNoWord(claimants))
        : values;
  }

  /** Like {@link #read}, for an agent that has just become master. */
  public Event.DiskRead takeOver() throws IOException {
    var claimants = new ArrayList<Long>();
    Event.DiskRead values = readValues(claimants);
    for (long other : runningAmong(claimants)) {
      if (other > 0) {
        agentLockFile.oust(other);
      }
    }
    return values;
  }

  /** An agent that stored no name leaves none, and nor does one that found no trace of this one. */
  private boolean mayHaveLeftNoWord(List<Long> claimants) {
    int own = claimants.lastIndexOf(agentLockFile.name());
    return claimants.stream().skip(own + 1L).anyMatch(other -> own < 0 || other < 0);
  }

  /** A number for each other agent that has stored a generation, and may still run. */
  public Set<Long> otherAgents() throws IOException {
    var claimants = new ArrayList<Long>();
    readValues(claimants);
    return runningAmong(claimants);
  }

  /** Whether that is the last generation that was stored here, and no other agent may still run. */
  public boolean isAbandonedAt(long generation) throws IOException {
    var claimants = new ArrayList<Long>();
    return valuesIn(lines(), claimants).generation() == generation
        && !claimants.isEmpty()
        && runningAmong(claimants).isEmpty();
  }

  private Event.DiskRead readValues(List<Long> claimants) throws IOException {
    List<String> lines = lines();
    if (!lines.isEmpty()) {
      force(file); // A predecessor may have appended a line and not yet synced it.
    }
    return valuesIn(lines, claimants);
  }

  private Event.DiskRead valuesIn(List<String> lines, List<Long> claimants) throws IOException {
    long epoch = 0;
    long seal = 0;
    long generation = 0;
    long level = 0;
    var cluster = ClusterId.NONE;
    String clusterLine = "";
    for (String line : lines) {
      Matcher parts = LINE.matcher(line);
      if (!parts.matches() || !parts.group(5).equals(checksum(parts.group(1)))) {
        log.warn("{} has a damaged line, which is ignored", file);
      } else if (parts.group(2).equals("epoch")) {
        long stored = numberOf(parts.group(3));
        if (Long.compareUnsigned(epoch, stored) < 0) {
          epoch = stored;
          seal = numberOf(Objects.requireNonNullElse(parts.group(4), "0"));
        }
      } else if (parts.group(2).equals("released")) {
        epoch =
            epoch == numberOf(parts.group(3))
                ? numberOf(Objects.requireNonNullElse(parts.group(4), "0"))
                : epoch;
      } else if (parts.group(2).equals("cluster") || parts.group(2).equals("level")) {
        level = parts.group(2).equals("level") ? numberOf(parts.group(3)) : 0;
        cluster =
            new ClusterId(numberOf(Objects.requireNonNullElse(parts.group(4), parts.group(3))));
        clusterLine = parts.group(1);
      } else if (numberOf(parts.group(3)) > generation) {
        generation = numberOf(parts.group(3));
        claimants.add(parts.group(4) == null ? ~claimants.size() : numberOf(parts.group(4)));
      }
    }
    if (level > FormatLevel.SUPPORTED) {
      throw new IOException(
          "%s says that the switch is at format level %d, and this release understands %d. Start an agent of the controllers' release"
              .formatted(file, level, FormatLevel.SUPPORTED));
    }
    lastClusterLine = clusterLine;
    return new Event.DiskRead(new Epoch(epoch), generation, cluster).sealedBy(seal);
  }

  /** A negative number stands for an agent with no name, which may run until it is outbid. */
  private Set<Long> runningAmong(List<Long> claimants) throws IOException {
    var running = new HashSet<Long>();
    for (long other : new HashSet<>(claimants)) {
      if (other < 0
          ? other == claimants.getLast()
          : other != agentLockFile.name() && agentLockFile.isRunning(other)) {
        running.add(other);
      }
    }
    return running;
  }

  private static long numberOf(String digits) {
    return new BigInteger(digits).longValue();
  }

  private List<String> lines() throws IOException {
    if (Files.notExists(file)) {
      return List.of();
    }
    if (!Files.isRegularFile(file)) {
      throw new IOException(file + " is not a regular file");
    }
    String text = Files.readString(file, StandardCharsets.ISO_8859_1);
    return text.lines().filter(line -> !line.isEmpty()).toList();
  }

  private void append(String value) throws IOException {
    append(List.of(value));
  }

  /** In one write. The leading line break keeps a line apart from a torn one before it. */
  private void append(List<String> values) throws IOException {
    byte[] lines =
        values.stream()
            .map(value -> "\n" + value + " " + checksum(value))
            .collect(Collectors.joining())
            .getBytes(StandardCharsets.US_ASCII);
    try (FileChannel channel = FileChannel.open(file, CREATE, APPEND)) {
      if (channel.write(ByteBuffer.wrap(lines)) < lines.length) {
        throw new IOException(file + ": the disk is full");
      }
      channel.force(false);
    }
  }

  private static void force(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path, READ)) {
      channel.force(false);
    }
  }

  private static String checksum(String value) {
    var crc = new CRC32();
    crc.update(value.getBytes(StandardCharsets.US_ASCII));
    return Long.toHexString(crc.getValue());
  }
}
