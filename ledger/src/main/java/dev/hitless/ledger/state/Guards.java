package dev.hitless.ledger.state;

import dev.hitless.ledger.store.Store;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.InvalidPolicyException;
import dev.hitless.protocol.FormatLevel;
import dev.hitless.protocol.GuardSpecs;
import dev.hitless.wire.agent.Guard;
import dev.hitless.wire.agent.GuardSet;
import dev.hitless.wire.ledger.Refusal;
import java.util.List;
import java.util.Optional;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/**
 * The provider's guards. Surveys carry them to the switches, so each change raises their revision.
 */
final class Guards {
  private static final int MAX_REMOVED = 256;

  private final Store store;
  private final LongSupplier raiseSurveyRevision;
  private GuardSet all;

  Guards(Store store, LongSupplier raiseSurveyRevision) {
    this.store = store;
    this.raiseSurveyRevision = raiseSurveyRevision;
    all = Keys.parse(GuardSet.parser(), store.get(Keys.GUARDS));
  }

  GuardSet all() {
    return all;
  }

  Optional<Blocker> add(Guard asked, long timeMs, long agreedMs, Ledger ledger) {
    if (!ledger.has(EarlierRules.PROVIDER_GUARDS)) {
      throw new InvalidPolicyException("a guard needs format level " + FormatLevel.THIRD_RELEASE);
    } else if (ledger.quarantines().isHeldOnRecord()) {
      return held();
    } else if (without(asked.getName()).size() < all.getGuardsCount()) {
      return refusal(
          Refusal.Reason.CONFLICT,
          "there is a guard %s already. Add this one under another name, and then remove that"
              .formatted(asked.getName()));
    }
    long expiresMs = asked.getExpiresMs() == 0 ? 0 : ageAfter(asked.getExpiresMs(), ledger);
    Guard.Builder guard =
        asked.toBuilder()
            .setAddedMs(timeMs)
            .setExpiresMs(expiresMs)
            .setRevision(ledger.surveyRevision() + 1);
    if (expiresMs != 0 && ledger.has(EarlierRules.RETIMED_GUARDS)) {
      guard.setLengthMs(asked.getExpiresMs()).setAddedAgreedMs(agreedMs);
    }
    List<Guard> next = with(GuardSpecs.sealed(guard, ledger.ownership().digestKey()));
    GuardSpecs.requireValid(next);
    int entries = GuardSpecs.entryCount(next);
    for (Fabric.Switch on : ledger.fabric().switches()) {
      int room = ledger.roomForGuards(on);
      if (entries > room) {
        return refusal(
            Refusal.Reason.TABLE_FULL,
            "%s has room for %d entries of guards, and they would take %d"
                .formatted(on.id(), room, entries));
      }
    }
    set(next);
    return Optional.empty();
  }

  Optional<Blocker> remove(String name, Ledger ledger) {
    if (ledger.quarantines().isHeldOnRecord()) {
      return held();
    }
    if (ledger.has(EarlierRules.REMOVED_GUARDS)) {
      noteRemoval(name);
    }
    set(without(name));
    return Optional.empty();
  }

  /** Only their names and revisions, the latest first. */
  List<Guard> removed() {
    return Keys.parse(GuardSet.parser(), store.get(Keys.REMOVED_GUARDS)).getGuardsList();
  }

  private void noteRemoval(String name) {
    Stream<Guard> latest =
        all.getGuardsList().stream()
            .filter(each -> each.getName().equals(name))
            .map(each -> Guard.newBuilder().setName(name).setRevision(each.getRevision()).build());
    List<Guard> kept = Stream.concat(latest, removed().stream()).limit(MAX_REMOVED).toList();
    store.put(Keys.REMOVED_GUARDS, GuardSet.newBuilder().addAllGuards(kept).build().toByteArray());
  }

  /** Returns whether any has ended. */
  boolean expire(long ageMs) {
    return set(
        all.getGuardsList().stream()
            .filter(each -> each.getExpiresMs() == 0 || each.getExpiresMs() > ageMs)
            .toList());
  }

  void lift(List<String> names) {
    names.forEach(name -> set(without(name)));
  }

  /** Each takes the place of any that has its name. One for which there is no room is left out. */
  void takeBack(List<Guard> found) {
    for (Guard guard : found) {
      if (GuardSpecs.isValid(with(guard))) {
        set(with(guard));
      }
    }
  }

  /** A restored ledger has another age than the history whose age their ends were set by. */
  void retime(List<Guard> found, long agreedMs, Ledger ledger) {
    set(
        all.getGuardsList().stream()
            .map(each -> retimed(each, found.contains(each), agreedMs, ledger))
            .toList());
  }

  /**
   * One clock must not cut a guard short, so without agreed times no time is known to have passed.
   */
  private static Guard retimed(Guard guard, boolean wasLost, long agreedMs, Ledger ledger) {
    boolean isTimed = agreedMs != 0 && guard.getAddedAgreedMs() != 0;
    if (guard.getLengthMs() == 0 || (!isTimed && !wasLost)) {
      return guard;
    }
    long passedMs =
        isTimed ? Math.clamp(agreedMs - guard.getAddedAgreedMs(), 0, guard.getLengthMs()) : 0;
    return GuardSpecs.sealed(
        guard.toBuilder().setExpiresMs(ageAfter(guard.getLengthMs() - passedMs, ledger)),
        ledger.ownership().digestKey());
  }

  /** The clock may be about to tick. */
  private static long ageAfter(long ms, Ledger ledger) {
    return ledger.ageMs() + LedgerClock.TICK_MS + ms;
  }

  private List<Guard> with(Guard guard) {
    return Stream.concat(without(guard.getName()).stream(), Stream.of(guard)).toList();
  }

  private List<Guard> without(String name) {
    return all.getGuardsList().stream().filter(each -> !each.getName().equals(name)).toList();
  }

  private boolean set(List<Guard> next) {
    if (next.equals(all.getGuardsList())) {
      return false;
    }
    all =
        GuardSet.newBuilder()
            .setRevision(raiseSurveyRevision.getAsLong())
            .addAllGuards(next)
            .build();
    store.put(Keys.GUARDS, all.toByteArray());
    return true;
  }

  private static Optional<Blocker> held() {
    return refusal(
        Refusal.Reason.CONFLICT,
        "the cluster is held, and writes to no switch. See: hitless cluster status");
  }

  private static Optional<Blocker> refusal(Refusal.Reason reason, String why) {
    return Optional.of(Blocker.lasting(reason, why));
  }
}
