package dev.hitless.controller.core.rollout;

import dev.hitless.ledger.state.Pin;
import dev.hitless.ledger.state.Tenant;
import dev.hitless.policy.Version;
import dev.hitless.wire.ledger.Progress;
import java.util.Optional;

/**
 * What answers may say is in force. It is recorded first, so that a successor never takes it back.
 * The first release said it before the ledger heard of it, so its tenants may be in doubt.
 */
final class InForceAnnouncer {
  private final SliceWriter sliceWriter;
  private final Version inherited;

  InForceAnnouncer(SliceWriter sliceWriter, Tenant tenant) {
    this.sliceWriter = sliceWriter;
    this.inherited = mostClaimed(tenant);
  }

  /** The most that any owner can have said, by the ledger alone. */
  private static Version mostClaimed(Tenant tenant) {
    return tenant.isInForceExact()
        ? tenant.announced()
        : tenant.pins().values().stream()
            .map(Pin::through)
            .reduce(tenant.version(), Version::min)
            .max(tenant.announced());
  }

  /** An earlier owner may have said that this version is in force. */
  Version inherited() {
    return inherited;
  }

  Version inForce(Tenant tenant) {
    return tenant.announced();
  }

  /** Adds to that progress what must be recorded before it is said, or ends a doubt. */
  Optional<Progress> withAnnouncement(Optional<Progress> progress, Tenant tenant) {
    Version proven = sliceWriter.inForce().max(tenant.announced());
    boolean exact = !proven.isBefore(inherited);
    if (tenant.announced().isBefore(exact ? proven.max(mostClaimed(tenant)) : proven)) {
      return Optional.of(
          progress
              .map(Progress::toBuilder)
              .orElseGet(Progress::newBuilder)
              .setInForce(sliceWriter.stamped().value())
              .setAnnounced(proven.value())
              .setInForceExact(exact)
              .build());
    }
    return progress;
  }
}
