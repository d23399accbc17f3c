package dev.hitless.controller.service;

import dev.hitless.controller.access.Principal;
import dev.hitless.controller.api.LargeAnswers;
import dev.hitless.controller.api.ProblemException;
import dev.hitless.controller.decider.Desk;
import dev.hitless.ledger.state.Ledger;
import dev.hitless.ledger.state.RecentCommits;
import dev.hitless.policy.Version;
import dev.hitless.wire.api.WatchBatch;
import dev.hitless.wire.api.WatchRequest;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;

/** Long polls for commits. The cursor counts the cluster's commits, so any controller takes it. */
final class Watches {
  private static final int FIRST_BATCH = 20;
  private static final int LARGEST_BATCH = 1_000;
  private static final Duration POLL_PERIOD = Duration.ofMillis(100);
  private static final Duration SHARED_LOOK_AGE = Duration.ofMillis(50);

  private record Sighting(TenantView view, Version version) {}

  private record Look(List<Sighting> sightings, long through, boolean missedSome) {
    /** Empty if this look doesn't go back that far. */
    Optional<Look> after(long cursor) {
      long unseen = Math.max(0, through - cursor);
      if (unseen > sightings.size()) {
        return Optional.empty();
      }
      List<Sighting> rest = sightings.subList(sightings.size() - (int) unseen, sightings.size());
      return Optional.of(new Look(rest, cursor + unseen, false));
    }
  }

  private final Desk desk;
  private final BooleanSupplier ready;
  private Look shared = new Look(List.of(), 0, false);
  private long sharedAtNanos = System.nanoTime() - SHARED_LOOK_AGE.toNanos();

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
    Look look = cursor == latest ? new Look(List.of(), latest, false) : lookAfter(cursor);
    while (true) {
      List<Sighting> visible =
          look.sightings.stream().filter(each -> isFor(caller, request, each)).toList();
      if (fresh
          || look.missedSome
          || !visible.isEmpty()
          || System.nanoTime() - deadline >= 0
          || !ready.getAsBoolean()) {
        if (!visible.isEmpty()) {
          LargeAnswers.awaitTurn();
        }
        visible.forEach(each -> each.view.describe(each.version).ifPresent(batch::addCommits));
        return batch
            .setMissedSome(look.missedSome && !fresh)
            .setCursor(Long.toString(look.through))
            .build();
      }
      Desk.pause(POLL_PERIOD);
      long after = look.through;
      look = sharedLook().after(after).orElseGet(() -> lookAfter(after));
    }
  }

  private static boolean isFor(Principal caller, WatchRequest request, Sighting sighting) {
    String tenant = sighting.view.tenant().id().value();
    return (request.getTenant().isEmpty() || request.getTenant().equals(tenant))
        && caller.sees(tenant);
  }

  private Look lookAfter(long cursor) {
    return desk.peek(core -> look(core.ledger(), cursor));
  }

  /** All who wait share one look, so that their number costs the deciding thread nothing. */
  private synchronized Look sharedLook() {
    if (System.nanoTime() - sharedAtNanos >= SHARED_LOOK_AGE.toNanos()) {
      sharedAtNanos = System.nanoTime();
      shared =
          desk.peek(
              core ->
                  look(
                      core.ledger(),
                      Math.max(0, core.ledger().recentCommits().count() - LARGEST_BATCH)));
    }
    return shared;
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
