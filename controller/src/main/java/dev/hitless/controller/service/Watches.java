package dev.hitless.controller.service;

import dev.hitless.controller.access.Principal;
import dev.hitless.controller.api.ProblemException;
import dev.hitless.controller.decider.Desk;
import dev.hitless.ledger.state.Ledger;
import dev.hitless.ledger.state.RecentCommits;
import dev.hitless.policy.Version;
import dev.hitless.wire.api.WatchBatch;
import dev.hitless.wire.api.WatchRequest;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/** Long polls for commits. The cursor counts the cluster's commits, so any controller takes it. */
final class Watches {
  private static final int FIRST_BATCH = 20;
  private static final int LARGEST_BATCH = 1_000;
  private static final Duration POLL_PERIOD = Duration.ofMillis(100);

  private record Sighting(TenantView view, Version version) {}

  private record Look(List<Sighting> sightings, long through, boolean missedSome) {}

  private final Desk desk;
  private final BooleanSupplier ready;

  Watches(Desk desk, BooleanSupplier ready) {
    this.desk = desk;
    this.ready = ready;
  }

  WatchBatch watch(Principal caller, WatchRequest request) {
    long latest = desk.read(ledger -> ledger.recentCommits().count());
    boolean fresh = request.getCursor().isEmpty();
    long cursor = fresh ? Math.max(0, latest - FIRST_BATCH) : cursor(request.getCursor(), latest);
    long patienceMs =
        request.hasTimeoutMs() ? Integer.toUnsignedLong(request.getTimeoutMs()) : 10_000;
    long deadline = System.nanoTime() + Duration.ofMillis(Math.min(patienceMs, 60_000)).toNanos();
    var batch = WatchBatch.newBuilder();
    while (true) {
      long after = cursor;
      Look look = desk.peek(core -> look(core.ledger(), after));
      for (Sighting each : look.sightings) {
        String tenant = each.view.tenant().id().value();
        if (caller.sees(tenant) && List.of("", tenant).contains(request.getTenant())) {
          each.view.describe(each.version).ifPresent(batch::addCommits);
        }
      }
      cursor = look.through;
      batch.setMissedSome(look.missedSome && !fresh);
      if (fresh
          || look.missedSome
          || batch.getCommitsCount() > 0
          || System.nanoTime() - deadline >= 0
          || !ready.getAsBoolean()) {
        return batch.setCursor(Long.toString(cursor)).build();
      }
      LockSupport.parkNanos(POLL_PERIOD.toNanos());
    }
  }

  private static long cursor(String text, long latest) {
    if (!text.matches("\\d{1,18}") || Long.parseLong(text) > latest) {
      throw ProblemException.invalid("cursor must be from an earlier answer of this cluster");
    }
    return Long.parseLong(text);
  }

  private static Look look(Ledger ledger, long after) {
    RecentCommits recent = ledger.recentCommits();
    long from = Math.max(after, recent.forgotten());
    List<Sighting> sightings =
        recent.after(from, LARGEST_BATCH).stream()
            .map(made -> new Sighting(TenantView.of(ledger, made.tenant()), made.version()))
            .toList();
    return new Look(sightings, from + sightings.size(), from > after);
  }
}
