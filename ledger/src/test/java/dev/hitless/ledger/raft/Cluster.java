package dev.hitless.ledger.raft;

import static org.awaitility.Awaitility.await;

import dev.hitless.trust.Credentials;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.stream.Stream;

/** Real members in one process, with a relay on every link, and disks that can be rolled back. */
final class Cluster implements AutoCloseable {
  static final Duration PATIENCE = Duration.ofSeconds(90);

  /** Small enough for a few megabytes to bring snapshots and a purged log. */
  static final LogTuning FORGETFUL =
      new LogTuning(LogTuning.DEFAULT.electionTimeout(), 256 << 10, 256 << 10, 0);

  private record Direction(String from, String to) {}

  LogTuning tuning = LogTuning.DEFAULT;
  List<String> laterMembers = List.of();
  List<String> moved = List.of();
  volatile boolean isNew = true;
  Runnable beforeLoading = () -> {};
  Function<String, Optional<Credentials>> credentials = _ -> Optional.empty();

  private final Path root;
  private final List<String> founders;
  private final Map<String, Node> running = new ConcurrentSkipListMap<>();
  private final Map<Direction, Relay> relays = new ConcurrentHashMap<>();

  Cluster(Path root, String... founders) {
    this.root = root;
    this.founders = List.of(founders);
  }

  static void eventually(String what, Callable<Boolean> condition) {
    await(what).atMost(PATIENCE).pollInterval(Duration.ofMillis(5)).until(condition);
  }

  /** Long enough for several elections, if any could succeed. */
  static void staysTrue(String what, Callable<Boolean> condition) throws Exception {
    for (int check = 0; check < 60; check++) {
      if (!condition.call()) {
        throw new AssertionError("it stopped being true that " + what);
      }
      Thread.sleep(20);
    }
  }

  /** Writes until none of these members has the entries that follow those committed so far. */
  static void outrunTheLog(List<Node> nodes) {
    Node writer = nodes.getFirst();
    long missed = writer.log.status().commitIndex() + 10;
    eventually(
        "the log is purged",
        () -> {
          writer.log.append(Notebook.record("filler", 100_000));
          writer.read();
          return nodes.stream()
              .allMatch(
                  n -> n.log.raftAssembly.raft.division().getRaftLog().getStartIndex() > missed);
        });
  }

  Cluster startAll() throws LogFailure {
    for (String name : founders) {
      if (!running.containsKey(name)) {
        start(name);
      }
    }
    nodes().forEach(Node::awaitCaughtUp);
    isNew = false;
    return this;
  }

  /** A name that is no founder's starts as joining. */
  Node start(String name) throws LogFailure {
    List<String> named = Stream.concat(founders.stream(), laterMembers.stream()).toList();
    return start(name, named, !founders.contains(name));
  }

  Node start(String name, List<String> named, boolean joining) throws LogFailure {
    List<Member> members = new ArrayList<>();
    for (String other : named) {
      long addedAt = moved.contains(other) ? Member.AFTER_ALL : Member.FOUNDING;
      members.add(new Member(other, relay(name, other).address(), "details of " + other, addedAt));
    }
    if (!named.contains(name)) {
      members.add(newcomer(name));
    }
    var anyPort = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    var tls = credentials.apply(name);
    var node =
        new Node(
            new LogSettings(name, disk(name), anyPort, members, joining, tls, tuning),
            beforeLoading);
    running.put(name, node);
    if (isNew && !joining) {
      Thread.startVirtualThread(() -> foundAt(node));
    }
    return node;
  }

  /** As an operator would, until there is a ledger. A later start is never told. */
  private void foundAt(Node node) {
    while (isNew && node.equals(running.get(node.name))) {
      if (node.log.found() == FoundingState.LEDGER_EXISTS) {
        isNew = false;
      }
      LockSupport.parkNanos(Duration.ofMillis(5).toNanos());
    }
  }

  Member newcomer(String name) {
    return new Member(name, relay(name, name).address(), "details of " + name);
  }

  Node node(String name) {
    return Objects.requireNonNull(running.get(name));
  }

  List<Node> nodes() {
    return List.copyOf(running.values());
  }

  Node leader() {
    return await("one leader")
        .atMost(PATIENCE)
        .pollInterval(Duration.ofMillis(5))
        .until(
            () -> nodes().stream().filter(node -> node.log.raftAssembly.raft.leads()).toList(),
            leaders -> leaders.size() == 1)
        .getFirst();
  }

  List<Node> others(Node node) {
    return nodes().stream().filter(other -> other != node).toList();
  }

  void crash(String name) {
    Objects.requireNonNull(running.remove(name)).crash();
  }

  void stop(String name) {
    Objects.requireNonNull(running.remove(name)).stop();
  }

  void setCut(String one, String other, boolean cut) {
    relay(one, other).setCut(cut);
    relay(other, one).setCut(cut);
  }

  void isolate(String name) {
    founders.stream().filter(other -> !other.equals(name)).forEach(o -> setCut(name, o, true));
  }

  void heal() {
    relays.values().forEach(relay -> relay.setCut(false));
  }

  Path disk(String name) {
    return root.resolve(name);
  }

  /** Keeps a copy of a stopped member's disk. */
  void copyDisk(String name) throws IOException {
    Path copy = root.resolve(name + "-old");
    Folders.delete(copy);
    copyTree(disk(name), copy);
  }

  void rollBackDisk(String name) throws IOException {
    Folders.delete(disk(name));
    copyTree(root.resolve(name + "-old"), disk(name));
  }

  /** As a snapshot of the volume would, which leaves the folders their identity. */
  void rollBackVolume(String name) throws IOException {
    Path folder = RatisSettings.storage(disk(name));
    Path aside = Files.move(folder, root.resolve("aside"));
    rollBackDisk(name);
    for (Path entry : Folders.list(folder)) {
      Folders.delete(aside.resolve(entry.getFileName()));
      Files.move(entry, aside.resolve(entry.getFileName()));
    }
    Files.delete(folder);
    Files.move(aside, folder);
  }

  /** Its disk is whole, but the next start can't show that, and its machine knows no members. */
  void reboot(String name) throws IOException {
    rebootOnItsSystemDisk(name);
    Files.deleteIfExists(MemberMemory.of(MemberMemory.SYSTEM_DISK, newcomer(name)).file());
  }

  void rebootOnItsSystemDisk(String name) throws IOException {
    memoryOf(name, name).clear();
    Files.deleteIfExists(memberMemoryOf(name).file());
  }

  MemberMemory memberMemoryOf(String name) {
    return MemberMemory.of(PromiseMemory.SHARED_MEMORY, newcomer(name));
  }

  PromiseMemory memoryOf(String name, String diskName) throws IOException {
    return PromiseMemory.open(
        PromiseMemory.SHARED_MEMORY,
        newcomer(name),
        RatisSettings.storage(disk(diskName)),
        System.currentTimeMillis());
  }

  void emptyDisk(String name) throws IOException {
    Folders.delete(disk(name));
  }

  static void copyTree(Path from, Path to) throws IOException {
    Files.copy(from, to);
    if (Files.isDirectory(from)) {
      for (Path entry : Folders.list(from)) {
        copyTree(entry, to.resolve(entry.getFileName()));
      }
    }
  }

  Relay relay(String from, String to) {
    return relays.computeIfAbsent(
        new Direction(from, to),
        _ ->
            new Relay(() -> Optional.ofNullable(running.get(to)).map(n -> n.log.port()).orElse(0)));
  }

  @Override
  public void close() throws IOException {
    isNew = false;
    nodes().parallelStream().forEach(Node::crash);
    for (Relay relay : relays.values()) {
      relay.close();
    }
  }
}
