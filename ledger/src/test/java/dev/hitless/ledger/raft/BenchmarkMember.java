package dev.hitless.ledger.raft;

import dev.hitless.ledger.store.Store;
import dev.hitless.trust.Credentials;
import dev.hitless.trust.Identity;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One process of {@link LogBenchmark}. It answers each line of input with one line. */
final class BenchmarkMember implements ReplicatedState {
  private static final int VALUE_BYTES = 320;
  private static final int HEADER_BYTES = 2 * Long.BYTES;

  private final long process = ProcessHandle.current().pid();
  private final CompletableFuture<Void> ready = new CompletableFuture<>();
  private final Queue<Long> latencies = new ConcurrentLinkedQueue<>();
  private final Semaphore ownApplied = new Semaphore(0);
  private @Nullable Store store;
  private long keys;
  private volatile long restoreMillis;

  public static void main(String[] arguments) throws Exception {
    int number = Integer.parseInt(arguments[0]);
    Path root = Path.of(arguments[1]);
    int firstPort = Integer.parseInt(arguments[2]);
    List<Member> members =
        IntStream.range(0, 3)
            .mapToObj(n -> new Member("c" + n, "127.0.0.1:" + (firstPort + n), ""))
            .toList();
    String name = members.get(number).name();
    var settings =
        new LogSettings(
            name,
            root.resolve(name),
            new InetSocketAddress("127.0.0.1", firstPort + number),
            members,
            false,
            Optional.of(Credentials.load(root.resolve("certificates"), Identity.controller(name))),
            LogTuning.DEFAULT.withElectionTimeout(Duration.ofMillis(Long.parseLong(arguments[3]))));
    var member = new BenchmarkMember();
    var log =
        ReplicatedLog.start(
            settings,
            member,
            MemberPorts.NONE,
            Executors.newSingleThreadExecutor(),
            BenchmarkMember::halt);
    while (log.found() != FoundingState.LEDGER_EXISTS) {
      Thread.sleep(50);
    }
    for (String line; (line = IO.readln()) != null; ) {
      IO.println(member.answer(log, line.split(" ")));
    }
    Runtime.getRuntime().halt(0);
  }

  private static void halt(LogFailure failure) {
    System.err.println(failure.getMessage());
    Runtime.getRuntime().halt(1);
  }

  private String answer(ReplicatedLog log, String[] words) throws InterruptedException {
    ready.join();
    int[] numbers = Arrays.stream(words).skip(1).mapToInt(Integer::parseInt).toArray();
    return switch (words[0]) {
      case "pace" -> pace(log, numbers[0], numbers[1]);
      case "flood" -> flood(log, numbers[0], numbers[1], numbers[2]);
      case "leader" -> log.status().leader().orElse("");
      case "term" -> String.valueOf(log.status().term());
      case "handover" -> log.handOverLeadership().thenApply(_ -> "done").join();
      default -> keys + " keys, the last restore took " + restoreMillis + " ms";
    };
  }

  private String pace(ReplicatedLog log, int perSecond, int count) throws InterruptedException {
    long start = System.nanoTime();
    for (long sent = 0; sent < count; sent++) {
      LockSupport.parkNanos(start + sent * 1_000_000_000 / perSecond - System.nanoTime());
      append(log, VALUE_BYTES);
    }
    ownApplied.acquire(count);
    return summary();
  }

  private String flood(ReplicatedLog log, int bytes, int window, int count)
      throws InterruptedException {
    long start = System.nanoTime();
    for (int sent = 0; sent < count; sent++) {
      ownApplied.acquire(sent < window ? 0 : 1);
      append(log, bytes);
    }
    ownApplied.acquire(window);
    double perSecond = count * 1e9 / (System.nanoTime() - start);
    return "%.0f records/s, %.0f MB/s, %s".formatted(perSecond, perSecond * bytes / 1e6, summary());
  }

  private void append(ReplicatedLog log, int bytes) {
    byte[] record = new byte[bytes];
    ThreadLocalRandom.current().nextBytes(record);
    log.append(ByteBuffer.wrap(record).putLong(process).putLong(System.nanoTime()).array());
  }

  private String summary() {
    double[] millis = latencies.stream().mapToDouble(nanos -> nanos / 1e6).sorted().toArray();
    latencies.clear();
    int count = millis.length;
    return "p50 %.2f p99 %.2f max %.1f ms"
        .formatted(millis[count / 2], millis[count * 99 / 100], millis[count - 1]);
  }

  @Override
  public void restore(Store restored) {
    long start = System.nanoTime();
    store = restored;
    keys = 0;
    restored.scan(new byte[0], new byte[] {-1}, (_, _) -> ++keys > 0);
    restoreMillis = (System.nanoTime() - start) / 1_000_000;
  }

  /** Keys are scattered, as tenants' are, so that RocksDB has to compact. */
  @Override
  public void apply(byte[] record) {
    for (int offset = 0; offset < record.length; offset += VALUE_BYTES) {
      byte[] key = ByteBuffer.allocate(Long.BYTES).putLong(Long.reverse(++keys) >>> 1).array();
      Objects.requireNonNull(store)
          .put(key, Arrays.copyOfRange(record, offset, offset + VALUE_BYTES));
    }
    var header = ByteBuffer.wrap(record, 0, HEADER_BYTES);
    if (header.getLong() == process) {
      latencies.add(System.nanoTime() - header.getLong());
      ownApplied.release();
    }
  }

  @Override
  public void caughtUp() {
    ready.complete(null);
  }

  @Override
  public void leaderChanged(Optional<String> leader) {}
}
