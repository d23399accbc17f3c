package dev.hitless.controller.server.service;

import dev.hitless.controller.server.access.Principal;
import dev.hitless.controller.server.api.LargeResponseLimit;
import dev.hitless.controller.server.api.ProblemException;
import dev.hitless.controller.server.api.SingleFlight;
import dev.hitless.controller.server.loop.CoreQueries;
import dev.hitless.ledger.state.Ledger;
import dev.hitless.ledger.state.RecentCommits;
import dev.hitless.wire.api.VersionInfo;
import dev.hitless.wire.api.WatchBatch;
import dev.hitless.wire.api.WatchRequest;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Long polls for commits. The cursor counts the cluster's commits, so any controller takes it. */
final class WatchHandler {
  private static final Pattern CURSOR = Pattern.compile("(\\d{1,18})(-[\\d-]{1,40}|)");
  private static final int FIRST_BATCH = 20;
  private static final int LARGEST_BATCH = 1_000;
  private static final int MIN_POLL_PERIOD_MS = 10;
  private static final int MAX_POLL_PERIOD_MS = 100;
  private static final Duration LOOK_TIMEOUT = Duration.ofSeconds(6);

  /**
   * All the commits that the ledger remembers, of which the last has that number.
   *
   * @param history ends every cursor, since old disks take the count back. It is empty until a
   *     restore or a switch has shown such a loss
   */
  private record Look(List<RecentCommits.Made> commits, long through, String history) {
    static Look at(Ledger ledger) {
      RecentCommits recent = ledger.recentCommits();
      long accepted = ledger.quarantines().acceptedEpoch().value();
      int skipped = ledger.skippedToVersion().value();
      boolean named = accepted + skipped > 0;
      return new Look(
          recent.after(recent.forgotten(), Integer.MAX_VALUE),
          recent.count(),
          named ? "-" + accepted + "-" + skipped : "");
    }

    WatchBatch afterLoss() {
      return WatchBatch.newBuilder().setMissedSome(true).setCursor(through + history).build();
    }

    long forgotten() {
      return through - commits.size();
    }

    List<Numbered> batchAfter(long cursor) {
      return LongStream.rangeClosed(cursor + 1, Math.min(through, cursor + LARGEST_BATCH))
          .mapToObj(this::numbered)
          .toList();
    }

    Stream<Numbered> newestFirst() {
      return LongStream.range(0, commits.size()).mapToObj(back -> numbered(through - back));
    }

    private Numbered numbered(long number) {
      return new Numbered(history, number, commits.get((int) (number - forgotten() - 1)));
    }
  }

  private record Numbered(String history, long number, RecentCommits.Made made) {}

  private final CoreQueries coreQueries;
  private final BooleanSupplier ready;
  // All who ask or wait share their looks, so that their number costs the deciding thread nothing.
  private final SingleFlight<Look> current;
  private Look shared = new Look(List.of(), 0, "");
  private long sharedAtNanos = System.nanoTime() - LOOK_TIMEOUT.toNanos();
  private final AtomicInteger pausing = new AtomicInteger();
  private final SharedDescriptions<Numbered> descriptions =
      new SharedDescriptions<>(LargeResponseLimit::awaitTurn);

  WatchHandler(CoreQueries coreQueries, BooleanSupplier ready) {
    this.coreQueries = coreQueries;
    this.ready = ready;
    current = new SingleFlight<>(() -> coreQueries.read(Look::at));
  }

  WatchBatch watch(Principal caller, WatchRequest request) {
    Look look = CoreQueries.await(current.next(), LOOK_TIMEOUT);
    if (request.getCursor().isEmpty()) {
      List<Numbered> newestFirst =
          look.newestFirst()
              .filter(each -> isFor(caller, request, each))
              .limit(FIRST_BATCH)
              .toList();
      return describe(newestFirst.reversed()).setCursor(look.through + look.history).build();
    }
    OptionalLong start = cursor(request.getCursor(), look);
    if (start.isEmpty()) {
      return look.afterLoss();
    }
    long cursor = start.getAsLong();
    long patienceMs =
        request.hasTimeoutMs() ? Integer.toUnsignedLong(request.getTimeoutMs()) : 10_000;
    long deadline = System.nanoTime() + Duration.ofMillis(Math.min(patienceMs, 60_000)).toNanos();
    while (true) {
      boolean missedSome = cursor < look.forgotten();
      cursor = Math.max(cursor, look.forgotten());
      List<Numbered> commits = look.batchAfter(cursor);
      cursor += commits.size();
      List<Numbered> visible =
          commits.stream().filter(each -> isFor(caller, request, each)).toList();
      if (missedSome
          || !visible.isEmpty()
          || System.nanoTime() - deadline >= 0
          || !ready.getAsBoolean()) {
        WatchBatch.Builder batch = describe(visible);
        boolean trimmed = batch.getCommitsCount() < visible.size();
        return batch.setMissedSome(missedSome || trimmed).setCursor(cursor + look.history).build();
      }
      String history = look.history;
      look = lookAfterPause();
      if (!look.history.equals(history)) {
        return look.afterLoss();
      }
    }
  }

  private static boolean isFor(Principal caller, WatchRequest request, Numbered commit) {
    String tenant = commit.made().tenant().value();
    return (request.getTenant().isEmpty() || request.getTenant().equals(tenant))
        && caller.sees(tenant);
  }

  private WatchBatch.Builder describe(List<Numbered> commits) {
    if (commits.size() > FIRST_BATCH) {
      LargeResponseLimit.awaitTurn();
    }
    return WatchBatch.newBuilder().addAllCommits(descriptions.of(commits, this::describeAnew));
  }

  private List<Optional<VersionInfo>> describeAnew(List<Numbered> commits) {
    List<TenantView> views =
        coreQueries.peek(
            core ->
                commits.stream()
                    .map(each -> TenantView.of(core.ledger(), each.made().tenant()))
                    .toList());
    return IntStream.range(0, commits.size())
        .mapToObj(index -> views.get(index).describe(commits.get(index).made().version()))
        .toList();
  }

  /** A millisecond for each who waits, so that a few hear soon and many cost no more wake-ups. */
  private Look lookAfterPause() {
    var period =
        Duration.ofMillis(
            Math.clamp(pausing.incrementAndGet(), MIN_POLL_PERIOD_MS, MAX_POLL_PERIOD_MS));
    try {
      CoreQueries.pause(period);
    } finally {
      pausing.decrementAndGet();
    }
    return sharedLook(period.dividedBy(2));
  }

  private synchronized Look sharedLook(Duration maxAge) {
    if (System.nanoTime() - sharedAtNanos >= maxAge.toNanos()) {
      sharedAtNanos = System.nanoTime();
      shared = coreQueries.peek(core -> Look.at(core.ledger()));
    }
    return shared;
  }

  /** Empty if it counts the commits of a history that has been lost. */
  private static OptionalLong cursor(String text, Look look) {
    Matcher parts = CURSOR.matcher(text);
    if (!parts.matches()) {
      throw ProblemException.invalid("cursor must be from an earlier answer of this cluster");
    }
    long count = Long.parseLong(parts.group(1));
    return parts.group(2).equals(look.history) && count <= look.through
        ? OptionalLong.of(count)
        : OptionalLong.empty();
  }
}
