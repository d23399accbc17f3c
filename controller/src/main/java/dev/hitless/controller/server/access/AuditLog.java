package dev.hitless.controller.server.access;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toCollection;

import com.google.common.collect.Streams;
import com.google.protobuf.util.Timestamps;
import dev.hitless.ledger.state.Ledger;
import dev.hitless.ledger.state.OutcomeTrail;
import dev.hitless.trust.PrivateFiles;
import dev.hitless.wire.api.AuditEntry;
import dev.hitless.wire.ledger.TrailEntry;
import dev.hitless.wire.peer.AuditCopy;
import dev.hitless.wire.peer.AuditCopy.Trail;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The calls that this controller has begun and answered, and the outcomes that the ledger has of
 * all commits. Each kind has files of its own, so that a flood of one can't push another out.
 */
public final class AuditLog implements AutoCloseable {
  /** The outcome in the entry that precedes a change. */
  public static final String BEGUN = "BEGUN";

  /** The longest that any call waits for an entry to be on some disk. */
  public static final Duration MAX_WAIT = Duration.ofSeconds(5);

  /** A call must be denied whatever becomes of its entry, and may be a commit with a deadline. */
  public static final Duration MAX_DENIAL_WAIT = Duration.ofMillis(400);

  /** A commit is begun after that long, whatever has become of the entry that says so. */
  public static final Duration MAX_BEGUN_WAIT = Duration.ofSeconds(1);

  /** A disk that takes longer is sick, and must not slow every commit down as well. */
  private static final long MAX_OWN_DISK_MS = 200;

  /** After such a sync, entries go to the other controllers at once for this long. */
  private static final Duration SLOW_DISK = Duration.ofSeconds(1);

  /** Anybody can cause denials, so their writer rests nine times as long as it has worked. */
  private static final int DENIAL_REST_FACTOR = 9;

  private static final Duration MAX_DENIAL_REST = Duration.ofMillis(200);
  private static final Duration MAX_COPY_WAIT = Duration.ofSeconds(2);

  /** For entries that no call waits for. */
  private static final long WRITE_EVERY_MS = 500;

  private static final Logger LOG = LoggerFactory.getLogger(AuditLog.class);

  private final String controller;
  private final Map<Trail, OutcomeCopier> copiers = new EnumMap<>(Trail.class);
  private volatile Map<Trail, OutcomeTrail> outcomes = Map.of();
  private final ScheduledExecutorService writer = thread("audit");
  private final ExecutorService denialWriter = thread("audit-denials");
  private final Map<Trail, AuditQueue> trails = new EnumMap<>(Trail.class);
  private final AuditQueue denials;
  private final UnansweredCommits unanswered = new UnansweredCommits();
  private final Map<Trail, LastingTrail> lasting;

  private volatile Function<AuditCopy, List<CompletableFuture<Boolean>>> copyToPeers =
      _ -> List.of();
  private volatile Consumer<TrailEntry> enterInLedger = _ -> {};
  private volatile IntSupplier voters = () -> 1;
  private volatile long slowUntilNanos = System.nanoTime();

  public AuditLog(Path directory, String controller) throws IOException {
    PrivateFiles.createFolder(directory);
    this.controller = controller;
    for (Trail trail : List.of(Trail.CHANGES, Trail.ATTEMPTS, Trail.BEGUN, Trail.ADMINISTRATION)) {
      Path file = directory.resolve(trail.name().toLowerCase(Locale.ROOT) + ".jsonl");
      trails.put(trail, new AuditQueue(file, writer, this));
    }
    denials = new AuditQueue(directory.resolve("denials.jsonl"), this::writeAndRest, denialWriter);
    denials.reportGapsAs(this::gapAmongDenials);
    Function<String, AuditQueue> named =
        name -> new AuditQueue(directory.resolve(name + ".jsonl"), writer, this);
    // Among the commits, cancellations couldn't be found again.
    lasting =
        Map.of(
            Trail.ADMINISTRATION,
            new LastingTrail(
                requireNonNull(trails.get(Trail.ADMINISTRATION)),
                named.apply("administration-copied")),
            Trail.CHANGES,
            new LastingTrail(named.apply("cancellations"), named.apply("cancellations-copied")),
            Trail.BEGUN,
            new LastingTrail(
                named.apply("cancellations-begun"), named.apply("cancellations-begun-copied")));
    for (Trail trail : List.of(Trail.CHANGES, Trail.ATTEMPTS)) {
      Path note = directory.resolveSibling("audit-copied-" + trail.name().toLowerCase(Locale.ROOT));
      copiers.put(trail, new OutcomeCopier(requireNonNull(trails.get(trail)), note));
    }
    var _ =
        writer.scheduleWithFixedDelay(
            this::writeUnawaited, WRITE_EVERY_MS, WRITE_EVERY_MS, TimeUnit.MILLISECONDS);
    long sweepMs = UnansweredCommits.PATIENCE.toMillis();
    var _ =
        writer.scheduleWithFixedDelay(
            () -> unanswered.copyOverdue(copyToPeers), sweepMs, sweepMs, TimeUnit.MILLISECONDS);
  }

  public String controller() {
    return controller;
  }

  /** Once the replica has caught up, and again whenever its ledger is replaced. */
  public void follow(Ledger ledger) {
    outcomes = Map.of(Trail.CHANGES, ledger.madeCommits(), Trail.ATTEMPTS, ledger.refusedCommits());
  }

  private synchronized void writeUnawaited() {
    trails.values().forEach(AuditQueue::flush);
    queues().forEach(AuditQueue::retryRefused);
    try {
      for (var each : outcomes.entrySet()) {
        requireNonNull(copiers.get(each.getKey())).copyFrom(each.getValue());
      }
    } catch (IOException | RuntimeException e) {
      LOG.warn("the ledger's audit entries will be copied later: {}", e.toString());
    }
  }

  /** Before the ledger's store closes. */
  public void stopFollowing() {
    writeUnawaited();
    outcomes = Map.of();
  }

  private static ScheduledExecutorService thread(String name) {
    return Executors.newSingleThreadScheduledExecutor(
        Thread.ofPlatform().name(name).daemon().factory());
  }

  private void writeAndRest(Runnable write) {
    denialWriter.execute(
        () -> {
          long began = System.nanoTime();
          write.run();
          long restNanos = DENIAL_REST_FACTOR * (System.nanoTime() - began);
          LockSupport.parkNanos(Math.min(restNanos, MAX_DENIAL_REST.toNanos()));
        });
  }

  /** Where an entry goes as well if the disk is slow. Each result says if it is durable there. */
  public void copyTo(
      Function<AuditCopy, List<CompletableFuture<Boolean>>> copyToPeers, IntSupplier voters) {
    this.copyToPeers = copyToPeers;
    this.voters = voters;
  }

  /** Where the entry that begins a commit goes if no controller's file takes it. */
  public void fallBackOn(Consumer<TrailEntry> enterInLedger) {
    this.enterInLedger = enterInLedger;
  }

  /** Blocks until the entry is on some controller's disk. False if none has taken it in time. */
  public boolean sync(Trail trail, AuditEntry.Builder entry, Duration patience) {
    long nowNanos = System.nanoTime();
    long lastNanos = nowNanos + patience.toNanos();
    var copy = AuditCopy.newBuilder().setTrail(trail).setEntry(stamped(entry)).build();
    CompletableFuture<Boolean> own = write(copy);
    if (nowNanos - slowUntilNanos >= 0) {
      if (await(own, Duration.ofMillis(Math.min(MAX_OWN_DISK_MS, patience.toMillis() / 8)))) {
        return true;
      } else if (Thread.currentThread().isInterrupted()) {
        return false;
      }
      slowUntilNanos = System.nanoTime() + SLOW_DISK.toNanos();
    }
    var all = withColleagues(own, copy);
    return await(atLeast(1, all), Duration.ofNanos(lastNanos - System.nanoTime()));
  }

  /**
   * Like {@link #sync}, for the entry that begins a commit. Unless {@link #onAnswered} follows
   * soon, the other controllers get it too.
   */
  public void beginCommit(Trail trail, AuditEntry.Builder entry, Duration patience) {
    if (!sync(trail, entry, patience)) {
      enterInLedger.accept(OutcomeCopier.begun(entry.build()));
    }
    unanswered.add(AuditCopy.newBuilder().setTrail(trail).setEntry(entry).build());
  }

  public void onAnswered(String callId) {
    unanswered.remove(callId);
  }

  /**
   * For a change of which the ledger has no entry. It waits for as many disks as a commit does, and
   * then makes do with one, since a cluster without a majority must still be mended.
   */
  public boolean replicate(Trail trail, AuditEntry.Builder entry) {
    var copy = AuditCopy.newBuilder().setTrail(trail).setEntry(stamped(entry)).build();
    var all = withColleagues(write(copy), copy);
    return await(atLeast(voters.getAsInt() / 2 + 1, all), MAX_COPY_WAIT)
        || await(atLeast(1, all), MAX_WAIT.minus(MAX_COPY_WAIT));
  }

  /** Of administrators' calls, and of cancellations by the trail that they are in. */
  public Map<Trail, LastingTrail> lasting() {
    return lasting;
  }

  /** Never blocks. The entry is written as soon as the disk can. */
  public void add(Trail trail, AuditEntry.Builder entry) {
    write(AuditCopy.newBuilder().setTrail(trail).setEntry(stamped(entry)).build());
  }

  /** Never blocks. The result says when the denial may be answered, and if its entry is durable. */
  public CompletableFuture<Boolean> denied(AuditEntry.Builder entry) {
    var copy = AuditCopy.newBuilder().setTrail(Trail.DENIALS).setEntry(stamped(entry)).build();
    CompletableFuture<Boolean> own = write(copy);
    return own.copy()
        .completeOnTimeout(false, MAX_OWN_DISK_MS, TimeUnit.MILLISECONDS)
        .thenCompose(kept -> kept ? own : atLeast(1, withColleagues(own, copy)))
        .completeOnTimeout(false, MAX_DENIAL_WAIT.toNanos(), TimeUnit.NANOSECONDS);
  }

  /** Another controller's entry. False if it is not on the disk in time. */
  public boolean keep(AuditCopy copy) {
    return copy.getTrail() != Trail.UNRECOGNIZED && await(write(copy), MAX_COPY_WAIT);
  }

  private CompletableFuture<Boolean> write(AuditCopy copy) {
    AuditEntry entry = copy.getEntry();
    if (copy.getTrail() == Trail.DENIALS) {
      return denials.add(entry);
    }
    CompletableFuture<Boolean> written = requireNonNull(trails.get(copy.getTrail())).add(entry);
    return copy.getTrail() != Trail.ADMINISTRATION
            && !entry.getCall().equals("Commit")
            && lasting.get(copy.getTrail()) instanceof LastingTrail cancellations
        ? written.thenCombine(cancellations.own().add(entry), Boolean::logicalAnd)
        : written;
  }

  private List<CompletableFuture<Boolean>> withColleagues(
      CompletableFuture<Boolean> own, AuditCopy copy) {
    return Stream.concat(Stream.of(own), copyToPeers.apply(copy).stream()).toList();
  }

  private static CompletableFuture<Boolean> atLeast(
      int needed, List<CompletableFuture<Boolean>> results) {
    var enough = new CompletableFuture<Boolean>();
    var count = new AtomicInteger();
    CompletableFuture.allOf(
            results.stream()
                .map(
                    result ->
                        result.thenApply(
                            kept ->
                                kept && count.incrementAndGet() == needed && enough.complete(true)))
                .toArray(CompletableFuture<?>[]::new))
        .thenRun(() -> enough.complete(false));
    return enough;
  }

  private static boolean await(CompletableFuture<Boolean> written, Duration patience) {
    try {
      return written.get(patience.toNanos(), TimeUnit.NANOSECONDS);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      return false;
    } catch (ExecutionException | TimeoutException _) {
      return false;
    }
  }

  private AuditEntry gapAmongDenials(long count) {
    return stamped(
        AuditEntry.newBuilder()
            .setActor("hitless")
            .setOutcome("UNKNOWN")
            .setDetail("denials that this controller could not write: " + count));
  }

  private AuditEntry stamped(AuditEntry.Builder entry) {
    return entry.setTime(Timestamps.now()).setController(controller).build();
  }

  /** Entries that the disk didn't take, or not fast enough. */
  public long lostCount() {
    return queues().mapToLong(AuditQueue::lostCount).sum();
  }

  /** As {@link #merge} gives them. */
  public List<AuditEntry> latest(int limit) {
    // An administrator's call has both its entries in one file, and so has a dry run.
    List<AuditQueue> twice =
        Stream.concat(
                requireNonNull(lasting.get(Trail.ADMINISTRATION)).queues(),
                Stream.of(requireNonNull(trails.get(Trail.ATTEMPTS))))
            .toList();
    writeUnawaited();
    Stream<AuditEntry> inLedger =
        outcomes.values().stream()
            .flatMap(
                trail -> trail.between(trail.count() - limit, trail.count()).reversed().stream())
            .map(OutcomeCopier::shown);
    Stream<AuditEntry> inFiles =
        queues().flatMap(each -> each.latest(twice.contains(each) ? 2 * limit : limit).stream());
    return merge(Stream.concat(inLedger, inFiles).toList(), limit);
  }

  /** Newest first, and one for each call: its beginning only if its end is not among them. */
  public static List<AuditEntry> merge(List<AuditEntry> entries, int limit) {
    Set<String> shown =
        entries.stream()
            .filter(entry -> !entry.getOutcome().equals(BEGUN))
            .map(AuditEntry::getCallId)
            .collect(toCollection(HashSet::new));
    return newest(
        entries.stream()
            .filter(entry -> !entry.getOutcome().equals(BEGUN) || shown.add(entry.getCallId())),
        limit);
  }

  static List<AuditEntry> newest(Stream<AuditEntry> entries, int limit) {
    return entries
        .distinct()
        .sorted(Comparator.comparing(AuditEntry::getTime, Timestamps.comparator().reversed()))
        .limit(limit)
        .toList();
  }

  private Stream<AuditQueue> queues() {
    return Streams.concat(
            trails.values().stream(),
            Stream.of(denials),
            lasting.values().stream().flatMap(LastingTrail::queues))
        .distinct();
  }

  /** Writes what is waiting. */
  @Override
  public void close() {
    writer.close();
    denialWriter.close();
  }
}
