package dev.hitless.ledger.state;

import dev.hitless.policy.Attachment;
import dev.hitless.policy.Edit;
import dev.hitless.policy.Slice;
import dev.hitless.policy.SwitchId;
import dev.hitless.policy.TenantNumber;
import dev.hitless.protocol.PackedChanges;
import dev.hitless.wire.agent.KnownPorts;
import dev.hitless.wire.agent.Write;
import dev.hitless.wire.ledger.Isolation;
import dev.hitless.wire.ledger.Step;
import dev.hitless.wire.ledger.VacatedPorts;
import it.unimi.dsi.fastutil.ints.Int2LongMaps;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * Which of a switch's ports are bound to an interface already. Its agent can't tell that from its
 * tables, which lack all that is yet to be refilled or rolled back.
 */
final class AttachedPorts {
  private AttachedPorts() {}

  /** Empty unless the tenant's open wave adds an attachment there. */
  static Optional<KnownPorts> beside(Tenant tenant, SwitchId on, Ledger ledger, Tenants tenants) {
    Wave wave = tenant.open().orElse(null);
    if (wave == null) {
      return Optional.empty();
    }
    Slice committed = tenant.committed().sliceOn(on);
    Slice next = wave.result().sliceOn(on);
    Set<Integer> added =
        next.hasAttachmentsOf(committed) ? Set.of() : portsAdded(Stream.of(next), committed);
    if (added.isEmpty()) {
      return Optional.empty();
    }
    SwitchTotals all = tenants.on(on);
    Set<Integer> returning = portsAdded(rolledBackBy(wave, on, ledger), committed);
    var known = KnownPorts.newBuilder().addAllRolledBack(returning);
    returning.addAll(all.reservations.portsKeptFrom(tenant));
    var used = new TreeSet<Integer>();
    for (var each : Int2LongMaps.fastIterable(all.tenantsByPlace())) {
      int place = each.getIntKey();
      if (!added.contains(Attachment.portOf(place))
          || ledger
              .unfinishedTenant(new TenantNumber((int) each.getLongValue()))
              .map(holder -> isLive(place, holder, on))
              .orElse(true)) {
        used.add(Attachment.portOf(place));
      }
    }
    var passedOn = new TreeSet<Integer>();
    tenant.rollback().stream()
        .flatMap(due -> due.window().getVacatedList().stream())
        .filter(vacated -> vacated.getSwitch().equals(on.value()))
        .forEach(vacated -> passedOn.addAll(vacated.getPortsList()));
    passedOn.retainAll(Set.copyOf(known.getRolledBackList()));
    if (!passedOn.isEmpty()) {
      passedOn.retainAll(portsOfOthers(tenant, all));
    }
    return Optional.of(
        known.addAllUsed(used).addAllReturning(returning).addAllPassedOn(passedOn).build());
  }

  /** Names the ports at which all of that slice's attachments were added during the isolation. */
  static void addLate(Slice slice, Isolation isolation, SwitchTotals all, Write.Builder write) {
    if (isolation.getAddedPlacesCount() == 0 || isolation.getMayHoldLostHistory()) {
      return;
    }
    Set<Integer> added = Set.copyOf(isolation.getAddedPlacesList());
    var late = new TreeSet<Integer>();
    slice.attachments().forEach(each -> late.add(each.port()));
    slice.attachments().stream()
        .filter(each -> !added.contains(each.place()))
        .forEach(each -> late.remove(each.port()));
    write.addAllLatePorts(late);
    if (!late.isEmpty()) {
      all.tenantsByPlace()
          .keySet()
          .intStream()
          .filter(place -> !added.contains(place))
          .forEach(place -> late.remove(Attachment.portOf(place)));
      write.addAllLateFreePorts(late);
    }
  }

  /** The ports that a wave which is being committed leaves with no tenant. */
  static List<VacatedPorts> vacatedBy(Wave wave, Tenant tenant, Tenants tenants) {
    var all = new ArrayList<VacatedPorts>();
    for (SwitchId on : wave.touched()) {
      var ports = new TreeSet<Integer>();
      tenant.committed().sliceOn(on).attachments().forEach(each -> ports.add(each.port()));
      wave.result().sliceOn(on).attachments().forEach(each -> ports.remove(each.port()));
      if (!ports.isEmpty()) {
        ports.removeAll(portsOfOthers(tenant, tenants.on(on)));
      }
      if (!ports.isEmpty()) {
        all.add(VacatedPorts.newBuilder().setSwitch(on.value()).addAllPorts(ports).build());
      }
    }
    return all;
  }

  private static Set<Integer> portsOfOthers(Tenant tenant, SwitchTotals all) {
    var ports = new HashSet<Integer>();
    for (var each : Int2LongMaps.fastIterable(all.tenantsByPlace())) {
      if (each.getLongValue() != tenant.number().value()) {
        ports.add(Attachment.portOf(each.getIntKey()));
      }
    }
    return ports;
  }

  private static boolean isLive(int place, Tenant holder, SwitchId on) {
    return holder.live().stream()
        .anyMatch(
            policy ->
                policy
                    .sliceOn(on)
                    .hasAttachment(Attachment.portOf(place), Attachment.vlanOf(place)));
  }

  /** Whether the attachments that it adds are ones that the tenant has had before. */
  static boolean isRollback(Step step) {
    return step.getProvenance().hasRollbackTo() || step.getProvenance().getRerouted();
  }

  private static Stream<Slice> rolledBackBy(Wave wave, SwitchId on, Ledger ledger) {
    var rollbacks = wave.steps().stream().filter(AttachedPorts::isRollback);
    return wave.steps().size() == 1
        ? rollbacks.map(_ -> wave.result().sliceOn(on))
        : rollbacks
            .map(step -> PackedChanges.unpack(step.getDifference(), ledger.fabric()))
            .map(difference -> difference.edits().get(on))
            .filter(Objects::nonNull)
            .map(Edit::put);
  }

  private static Set<Integer> portsAdded(Stream<Slice> slices, Slice committed) {
    var ports = new TreeSet<Integer>();
    slices
        .flatMap(slice -> slice.attachments().stream())
        .filter(each -> !committed.hasAttachment(each.port(), each.vlan()))
        .forEach(each -> ports.add(each.port()));
    return ports;
  }
}
