package dev.hitless.controller.server.warmup;

import dev.hitless.controller.server.api.JsonReader;
import dev.hitless.controller.server.api.JsonWriter;
import dev.hitless.ledger.raft.LogFailure;
import dev.hitless.wire.api.CommitRequest;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Commits to a {@link PrivateCluster}, so that the JVM has compiled the whole path of a commit
 * before a tenant waits for it. Real traffic would take many minutes over that, since a controller
 * that owns no shards only applies records. See journal/decisions/rehearsing-while-spared.md.
 */
public final class Rehearsal {
  private static final Logger LOG = LoggerFactory.getLogger(Rehearsal.class);
  private static final Duration LONGEST = Duration.ofSeconds(13);

  /** Many times what it writes, since a full disk would stop the real controller. */
  private static final long MIN_FREE_BYTES = 1L << 30;

  private static final int CALLERS = 2;
  private static final int SMALL_TENANTS_PER_CALLER = 40;
  private static final int WIDE_TENANTS_PER_CALLER = 4;
  private static final int ROUTES_OF_A_WIDE_COMMIT = 200;
  private static final int COMMITS_PER_ROUND = 12;
  private static final int ONE_IN_JSON = 7;

  private final PrivateCluster cluster;
  private final BooleanSupplier goesOn;
  private final AtomicInteger commits;

  private Rehearsal(PrivateCluster cluster, BooleanSupplier goesOn, AtomicInteger commits) {
    this.cluster = cluster;
    this.goesOn = goesOn;
    this.commits = commits;
  }

  /**
   * Works in a folder that it deletes. A controller works without it, so a failure just ends it.
   */
  public static void run(Path folder, BooleanSupplier isSpared) {
    long beganNanos = System.nanoTime();
    int commits =
        runWhile(
            folder,
            _ -> isSpared.getAsBoolean() && System.nanoTime() - beganNanos < LONGEST.toNanos());
    LOG.info(
        "warmed up on {} commits in {} ms",
        commits,
        Duration.ofNanos(System.nanoTime() - beganNanos).toMillis());
  }

  /** Returns how many commits it made, which is also what the predicate is given. */
  static int runWhile(Path folder, IntPredicate goesOnAfter) {
    var commits = new AtomicInteger();
    BooleanSupplier goesOn = () -> goesOnAfter.test(commits.get());
    try {
      ApiWarmUp.clear(folder);
      if (folder.getParent() instanceof Path parent
          && Files.getFileStore(parent).getUsableSpace() < MIN_FREE_BYTES) {
        throw new IOException("the disk has too little room to spare");
      }
      try (var cluster = new PrivateCluster(folder)) {
        cluster.start(RehearsedTenant.fabric(), goesOn);
        new Rehearsal(cluster, goesOn, commits).play();
      } finally {
        ApiWarmUp.clear(folder);
      }
    } catch (CancellationException _) {
      // The controller is needed.
    } catch (IOException | LogFailure | RuntimeException e) {
      LOG.warn("the warm-up was cut short: {}", e.toString());
    }
    return commits.get();
  }

  private void play() {
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      IntStream.range(0, CALLERS)
          .mapToObj(caller -> CompletableFuture.runAsync(() -> call(caller), threads))
          .toList()
          .forEach(CompletableFuture::join);
    }
  }

  private void call(int caller) {
    var random = new Random(caller);
    int first = 1 + caller * (SMALL_TENANTS_PER_CALLER + WIDE_TENANTS_PER_CALLER);
    List<RehearsedTenant> small =
        IntStream.range(first, first + SMALL_TENANTS_PER_CALLER)
            .mapToObj(number -> new RehearsedTenant(number, 2 + number % 20, 40))
            .toList();
    List<RehearsedTenant> wide =
        IntStream.range(0, WIDE_TENANTS_PER_CALLER)
            .map(index -> first + SMALL_TENANTS_PER_CALLER + index)
            .mapToObj(
                number ->
                    new RehearsedTenant(
                        number, RehearsedTenant.LEAVES.size(), 2 * ROUTES_OF_A_WIDE_COMMIT))
            .toList();
    for (int turn = 0; goesOn.getAsBoolean(); turn++) {
      RehearsedTenant narrow = small.get(random.nextInt(small.size()));
      RehearsedTenant broad = wide.get(random.nextInt(wide.size()));
      switch (turn % COMMITS_PER_ROUND) {
        case 0 -> commit(narrow, 1 + random.nextInt(20));
        case 1 -> commit(broad, ROUTES_OF_A_WIDE_COMMIT);
        case 2 -> commit(broad, 1);
        case 3 -> send(narrow.dryRunOfAFile());
        default -> commit(narrow, 1 + random.nextInt(3));
      }
    }
  }

  private void commit(RehearsedTenant tenant, int routes) {
    send(tenant.next(routes));
  }

  private void send(CommitRequest.Builder request) {
    int turn = commits.get();
    CommitRequest sent = request.setRequestId(UUID.randomUUID().toString()).setTimed(true).build();
    if (turn % ONE_IN_JSON == 0) {
      var json = new ByteArrayInputStream(JsonWriter.write(sent));
      JsonReader.read(json, CommitRequest.newBuilder(), _ -> {});
    }
    var _ = cluster.api(turn).commit(sent);
    commits.incrementAndGet();
  }
}
