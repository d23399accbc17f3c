package dev.hitless.controller.core.guard;

import dev.hitless.ledger.state.Ledger;
import dev.hitless.policy.TenantId;
import dev.hitless.policy.TenantNumber;
import dev.hitless.protocol.FormatLevel;
import dev.hitless.protocol.GuardSpecs;
import dev.hitless.wire.agent.Guard;
import dev.hitless.wire.agent.Hello;
import dev.hitless.wire.agent.Mark;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * A restore goes back to the tenants' earlier policies, but must lift no guard that came since. It
 * keeps the ledger's guards and those that switches show. If they don't fit together, some had
 * ended, so those go first that are known to have been in force the latest.
 */
public final class LostGuards {
  /** By one switch, which may have been written after the ledger's history ends. */
  private record Shown(List<Guard> guards, boolean isAhead) {}

  private final Ledger ledger;
  private final List<Guard> recorded;

  /** The latest revision of the guards that is known to have had each. */
  private final Map<Guard, Long> lastSeen = new LinkedHashMap<>();

  private final Map<String, Guard> kept = new HashMap<>();
  private final List<String> leftOut = new ArrayList<>();

  public LostGuards(Collection<Hello> hellos, Ledger ledger) {
    this.ledger = ledger;
    recorded = ledger.guards().getGuardsList();
    recorded.forEach(guard -> lastSeen.put(guard, ledger.guards().getRevision()));
    hellos.stream()
        .map(hello -> new Shown(hello.getGuardsList(), isLost(hello.getMark())))
        .distinct()
        .forEach(this::see);

    long latest = lastSeen.values().stream().max(Long::compare).orElse(0L);
    lastSeen.entrySet().stream()
        .sorted(
            Map.Entry.<Guard, Long>comparingByValue()
                .thenComparingLong(each -> each.getKey().getRevision())
                .reversed())
        .forEach(
            each -> {
              Guard guard =
                  recorded.contains(each.getKey())
                      ? each.getKey()
                      : withTheLedgersNumbers(each.getKey());
              offer(guard, each.getValue() == latest && guard.equals(each.getKey()));
            });
  }

  private boolean isLost(Mark mark) {
    return !ledger.marks().includes(mark) && !ledger.quarantines().isGivenUp(mark);
  }

  /** A ledger that has run on old disks may have given a lost guard's revision out again. */
  private void see(Shown shown) {
    List<Guard> genuine =
        shown.guards().stream().limit(GuardSpecs.MAX_GUARDS).filter(this::isSealed).toList();
    long revision = genuine.stream().mapToLong(Guard::getRevision).max().orElse(0);
    for (Guard guard : genuine) {
      // A lost restore may have given one of the ledger's another end.
      Optional<Guard> own = sameAs(guard, recorded);
      if (own.isPresent()
          || (shown.isAhead() && !hasEnded(guard))
          || guard.getRevision() > ledger.guards().getRevision()) {
        lastSeen.merge(own.orElse(guard), revision, Math::max);
      }
    }
  }

  private boolean hasEnded(Guard guard) {
    return (guard.getExpiresMs() != 0 && guard.getExpiresMs() <= ledger.ageMs())
        || sameAs(guard, ledger.removedGuards()).isPresent();
  }

  private static Optional<Guard> sameAs(Guard guard, List<Guard> among) {
    return among.stream()
        .filter(each -> each.getRevision() == guard.getRevision())
        .filter(each -> each.getName().equals(guard.getName()))
        .findFirst();
  }

  /** Its own numbers stay, since packets have those until the restore has flipped them. */
  private Guard withTheLedgersNumbers(Guard guard) {
    Guard.Builder wider = guard.toBuilder();
    guard.getTenantNamesList().stream()
        .distinct()
        .flatMap(name -> ledger.tenant(new TenantId(name)).stream())
        .filter(tenant -> !guard.getTenantsList().contains(tenant.number().value()))
        .forEach(
            tenant ->
                wider.addTenants(tenant.number().value()).addTenantNames(tenant.id().value()));
    return ledger.sealingKey().map(key -> GuardSpecs.sealed(wider, key)).orElse(guard);
  }

  private boolean isSealed(Guard guard) {
    return ledger
        .sealingKey()
        .filter(key -> GuardSpecs.sealed(guard.toBuilder(), key).equals(guard))
        .isPresent();
  }

  /** The latest ones have been on the switches together, so the tables have room for them. */
  private void offer(Guard guard, boolean isOfTheLatest) {
    var trial = new HashMap<>(kept);
    Guard namesake = trial.put(guard.getName(), guard);
    if (namesake != null && namesake.getRevision() >= guard.getRevision()) {
      return;
    }
    List<Guard> all = List.copyOf(trial.values());
    if (GuardSpecs.isValid(all) && (isOfTheLatest || hasRoomFor(GuardSpecs.entryCount(all)))) {
      kept.put(guard.getName(), guard);
    } else {
      leftOut.add(guard.getName());
    }
  }

  private boolean hasRoomFor(int entries) {
    return ledger.fabric().switches().stream().allMatch(on -> entries <= ledger.roomForGuards(on));
  }

  /** Those to keep that the ledger lacks, the oldest first. */
  public List<Guard> found() {
    return kept.values().stream()
        .filter(guard -> !recorded.contains(guard))
        .sorted(Comparator.comparingLong(Guard::getRevision))
        .toList();
  }

  /** The names of the ledger's guards that make way for those. */
  public List<String> lifted() {
    return recorded.stream()
        .filter(guard -> !kept.containsValue(guard))
        .map(Guard::getName)
        .toList();
  }

  /** What the restore can't keep. */
  public List<String> warnings() {
    var warnings = new ArrayList<String>();
    for (String name : leftOut) {
      warnings.add(
          "The guard %s doesn't fit beside the others, and is lifted. Afterwards, see: hitless guard list"
              .formatted(name));
    }
    for (Guard guard : found()) {
      if (guard.getTenantNamesCount() == 0
          && guard.getTenantsList().stream()
              .anyMatch(number -> ledger.nameOf(new TenantNumber(number)).isEmpty())) {
        warnings.add(
            "The guard %s is from before format level %d, and will not cover the tenants that this ledger lacks. Add it again once they exist."
                .formatted(guard.getName(), FormatLevel.FOURTH_RELEASE));
      }
    }
    return warnings;
  }
}
