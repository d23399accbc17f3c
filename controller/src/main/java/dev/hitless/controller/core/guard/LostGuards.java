package dev.hitless.controller.core.guard;

import dev.hitless.ledger.state.Ledger;
import dev.hitless.protocol.GuardSpecs;
import dev.hitless.wire.agent.Guard;
import dev.hitless.wire.agent.Hello;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;

/** A restore goes back to the tenants' earlier policies, but must lift no guard that came since. */
public final class LostGuards {
  private LostGuards() {}

  /**
   * The guards that switches hold, and that this cluster added after the ledger's last change of
   * them.
   */
  public static List<Guard> among(Collection<Hello> hellos, Ledger ledger) {
    return hellos.stream()
        .flatMap(hello -> hello.getGuardsList().stream().limit(GuardSpecs.MAX_GUARDS))
        .filter(guard -> guard.getRevision() > ledger.guards().getRevision())
        .distinct()
        .filter(
            guard ->
                ledger
                    .sealingKey()
                    .filter(key -> GuardSpecs.sealed(guard.toBuilder(), key).equals(guard))
                    .isPresent())
        .sorted(Comparator.comparingLong(Guard::getRevision))
        .toList();
  }
}
