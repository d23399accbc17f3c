package dev.hitless.ledger.state;

import dev.hitless.ledger.store.Store;
import dev.hitless.policy.Attachment;
import dev.hitless.policy.Peering;
import dev.hitless.policy.Slice;
import dev.hitless.policy.SwitchId;
import dev.hitless.policy.TenantId;
import dev.hitless.protocol.PackedChanges;
import dev.hitless.wire.ledger.PackedEdit;
import dev.hitless.wire.ledger.Provenance;
import dev.hitless.wire.ledger.Step;
import dev.hitless.wire.ledger.StoredConsents;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * A peer agrees to the tenant that has a name at the time, and a deletion frees that name. So this
 * keeps, for each tenant that has ever been deleted, which peers have agreed to it since.
 */
public final class PeerConsents {
  private final Store store;
  private final Tenants tenants;

  PeerConsents(Store store, Tenants tenants) {
    this.store = store;
    this.tenants = tenants;
  }

  /** Whether that half names a tenant that has been deleted, and has not been agreed to since. */
  public boolean isOutdated(Peering half) {
    return of(half.peer())
        .filter(since -> !since.getAgreedList().contains(half.tenant().value()))
        .isPresent();
  }

  /** Whether that token, and no other, has deleted the tenant. It had the name before, then. */
  public boolean wasDeletedBy(TenantId tenant, String tokenKey) {
    // An automatic rollback has no key, and nor has a deletion by an unknown or a later holder.
    return !tokenKey.isEmpty()
        && of(tenant).filter(since -> since.getDeletedBy().equals(tokenKey)).isPresent();
  }

  /** Whether its tenant has that half, or will have it by its open wave or its rollback. */
  public boolean exists(Peering half, SwitchId on) {
    return tenants.find(half.tenant()).stream()
        .flatMap(tenant -> tenant.comingSlicesOn(on))
        .anyMatch(slice -> half.in(slice).isPresent());
  }

  /** Whether it brings an earlier version back, and so repeats that version's consents. */
  public static boolean goesBack(Provenance provenance) {
    return provenance.hasRollbackTo() || provenance.getRerouted();
  }

  /** The halves of peerings among those attachments. */
  public static Stream<Peering> halvesIn(Slice slice) {
    return slice
        .attachmentsWithIds()
        .map(Attachment::interfaceId)
        .flatMap(id -> Peering.withId(id).stream());
  }

  void onCommit(Tenant before, Wave wave) {
    if (before.isDeleted()) {
      of(before.id()).ifPresent(since -> save(before.id(), since));
    }
    boolean hasPeers =
        wave.steps().size() > 1
            || wave.touched().stream()
                .anyMatch(on -> halvesIn(wave.result().sliceOn(on)).findAny().isPresent());
    for (Step step : wave.steps()) {
      if (step.getProvenance().getDeletes()) {
        onDeleted(before, step.getTokenKey());
      } else if (hasPeers) {
        noteHalvesOf(step);
      }
    }
  }

  private void onDeleted(Tenant tenant, String tokenKey) {
    boolean isFirstHolder = of(tenant.id()).isEmpty() || wasDeletedBy(tenant.id(), tokenKey);
    save(
        tenant.id(),
        StoredConsents.newBuilder().setDeletedBy(isFirstHolder ? tokenKey : "").build());
  }

  /** A half that is only changed or moved says nothing new. */
  private void noteHalvesOf(Step step) {
    List<PackedEdit> edits = step.getDifference().getEditsList();
    List<Peering> put =
        edits.stream().flatMap(edit -> halvesIn(PackedChanges.unpack(edit.getPut()))).toList();
    if (put.isEmpty()) {
      return;
    }
    Set<Peering> earlier = new HashSet<>();
    edits.forEach(edit -> halvesIn(PackedChanges.unpack(edit.getDelete())).forEach(earlier::add));
    for (Peering half : put) {
      if (earlier.contains(half)) {
        continue;
      }
      if (!goesBack(step.getProvenance())) {
        agree(half);
      }
      // An administrator speaks for both tenants, and the earlier holder has had this consent.
      boolean isAdmins = step.getChargedTo().isEmpty() && !Rollback.isReserved(step.getRequestId());
      if (isAdmins || wasDeletedBy(half.tenant(), step.getTokenKey())) {
        agree(half.otherHalf());
      }
    }
  }

  private void agree(Peering half) {
    of(half.peer())
        .ifPresent(
            since -> {
              var agreed = new TreeSet<>(since.getAgreedList());
              agreed.add(half.tenant().value());
              save(half.peer(), since.toBuilder().clearAgreed().addAllAgreed(agreed).build());
            });
  }

  /** Nothing is stored for a tenant that was deleted below level 13, until it is named or made. */
  private Optional<StoredConsents> of(TenantId id) {
    return store.get(Keys.consents(id)) instanceof byte[] stored
        ? Optional.of(Keys.parse(StoredConsents.parser(), stored))
        : tenants
            .find(id)
            .filter(tenant -> tenant.isDeleted() && !tenant.wasNeverMade())
            .map(_ -> StoredConsents.getDefaultInstance());
  }

  private void save(TenantId id, StoredConsents consents) {
    store.put(Keys.consents(id), consents.toByteArray());
  }
}
