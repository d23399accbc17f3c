package dev.hitless.ledger.state;

import dev.hitless.policy.Attachment;
import dev.hitless.policy.Policy;
import dev.hitless.policy.Port;
import dev.hitless.policy.Slice;
import dev.hitless.policy.SwitchId;
import dev.hitless.policy.TenantNumber;
import dev.hitless.protocol.Feature;
import dev.hitless.wire.ledger.Refusal;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * What other tenants have on one switch that keeps a tenant from its attachments.
 *
 * @param wholePorts whether the port of an interface is its tenant's altogether
 */
record AttachmentClaims(
    SwitchId on, Tenant tenant, Tenants tenants, int level, boolean wholePorts) {

  List<Blocker> obstaclesTo(Slice wanted) {
    if (wanted.attachmentCount() == 0) {
      return List.of();
    }
    var obstacles = new ArrayList<Blocker>();
    SwitchTotals totals = tenants.on(on);
    NamedInterfaces interfaces = interfaces();
    for (Attachment each : wanted.attachmentsAt(place -> !totals.isClaimedBy(tenant, place))) {
      totals
          .claimant(each)
          .filter(number -> !number.equals(tenant.number()))
          .flatMap(tenants::find)
          .ifPresent(other -> obstacles.add(claimed(each, other)));
      if (EarlierRules.ROLLBACK_RESERVATIONS.isOnAt(level)) {
        keptFor(each).ifPresent(other -> obstacles.add(reserved(each, other)));
      }
      if (wholePorts && tenant.reservedOn(on).indexOf(each) < 0) {
        interfaces
            .ownerOfPort(each)
            .ifPresent(owner -> obstacles.add(besideInterface(each, owner)));
      }
    }
    interfaces.addedIn(wanted).forEach(named -> addObstaclesToInterface(named, obstacles));
    return obstacles;
  }

  /** Those that have its attachments, or an interface at their ports, in a live or open version. */
  Stream<TenantNumber> holdersOf(Slice wanted) {
    return wanted.attachments().stream()
        .flatMap(
            each ->
                Stream.concat(
                    tenants.on(on).claimant(each).stream(),
                    interfaces().ownerOfPort(each).map(owner -> owner.getKey().number()).stream()));
  }

  /** The ports that it would give to interfaces, though they serve others. */
  Stream<Port> portsTakenIn(Slice wanted) {
    return interfaces().addedIn(wanted).stream()
        .filter(this::isPortTaken)
        .map(each -> new Port(on, each.port()));
  }

  private NamedInterfaces interfaces() {
    return new NamedInterfaces(on, tenant, tenants);
  }

  /** An earlier release let others join an interface's port. From level 13 they stop nobody. */
  private boolean isPortTaken(Attachment named) {
    SwitchTotals totals = tenants.on(on);
    boolean isOwn = wholePorts && interfaces().isOwn(named);
    return interfaces().isPlaceTaken(named)
        || (!(isOwn && Feature.WHOLE_PORTS.isOnAt(level))
            && totals.hasOthersVlanAt(tenant, named.port()))
        || (wholePorts && !isOwn && totals.reservations.keepsPortFrom(tenant, named.port()));
  }

  private void addObstaclesToInterface(Attachment named, List<Blocker> obstacles) {
    if (interfaces().isAnothersPeering(named)) {
      obstacles.add(
          Blocker.lasting(
              Refusal.Reason.INVALID,
              "%s on %s is another tenant's half of a peering. This one's is %s>PEER"
                  .formatted(named, on, tenant.id())));
    }
    if (isPortTaken(named)) {
      obstacles.add(
          Blocker.lasting(
              Refusal.Reason.CONFLICT,
              "%s on %s is at a port that serves another interface. Use another port, or a network file"
                  .formatted(named, on)));
    }
    interfaces()
        .rivalFor(named)
        .ifPresent(rival -> obstacles.add(claimed(rival.getValue(), rival.getKey())));
  }

  /** It doesn't name the interface, which may give its tenant away. */
  private Blocker besideInterface(Attachment wanted, Map.Entry<Tenant, Attachment> owner) {
    Tenant other = owner.getKey();
    Attachment named = owner.getValue();
    boolean isOnlyReserved =
        other.reservedOn(on).indexOf(named) >= 0
            && other.committed().sliceOn(on).indexOf(named) < 0;
    String item = "the port of " + wanted + " on " + on;
    return isOnlyReserved
        ? reserved(item, other, "Use another port")
        : claimed(item, named, other, "Use another port");
  }

  private Optional<Tenant> keptFor(Attachment attachment) {
    List<TenantNumber> claimants = tenants.on(on).reservations.claimants(attachment);
    return claimants.isEmpty() || claimants.contains(tenant.number())
        ? Optional.empty()
        : tenants.find(claimants.getFirst());
  }

  private Blocker reserved(Attachment wanted, Tenant other) {
    return reserved(wanted + " on " + on, other, "Use another port or VLAN");
  }

  /** An open wave may be the commit that confirms. */
  private static Blocker reserved(String item, Tenant other, String advice) {
    String why =
        "%s%s%s. %s, or try again once its commit is confirmed"
            .formatted(item, TenantNameRedactor.RESERVED, other.id(), advice);
    return new Blocker(
        Blocker.lasting(Refusal.Reason.CONFLICT, why).refusal(), other.open().isPresent());
  }

  private Blocker claimed(Attachment held, Tenant other) {
    return claimed(held + " on " + on, held, other, "Use another port or VLAN");
  }

  private Blocker claimed(String item, Attachment held, Tenant other, String advice) {
    Predicate<Policy> uses = policy -> policy.sliceOn(on).indexOf(held) >= 0;
    return uses.test(other.committed())
            && other.open().map(Wave::result).map(uses::test).orElse(true)
        ? Blocker.lasting(
            Refusal.Reason.CONFLICT, item + TenantNameRedactor.OWNED + other.id() + ". " + advice)
        : Blocker.passing(
            Refusal.Reason.CONFLICT,
            item + TenantNameRedactor.LIVE + other.id() + ". Try again once that is collected");
  }
}
