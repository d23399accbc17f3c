package dev.hitless.protocol;

import dev.hitless.policy.Condition;
import dev.hitless.policy.DigestKey;
import dev.hitless.policy.InvalidPolicyException;
import dev.hitless.policy.IpVersion;
import dev.hitless.policy.Match;
import dev.hitless.policy.MatchField;
import dev.hitless.policy.TenantId;
import dev.hitless.policy.TenantNumber;
import dev.hitless.wire.agent.Guard;
import dev.hitless.wire.agent.GuardSet;
import dev.hitless.wire.api.MatchSpec;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;

/** What a guard may say, and the room that it takes. */
public final class GuardSpecs {
  /** Of all guards together, on each switch. Any change of them thus fits in one bundle. */
  public static final int MAX_ENTRIES = 800;

  public static final int MAX_GUARDS = 50;
  public static final int MAX_TENANTS = 100;

  /** A switch keeps the guard itself in a note of one entry, and its tenants' names too. */
  private static final int MAX_BYTES = 8_000;

  private static final int MAX_COMMENT = 256;
  private static final Pattern NAME = Pattern.compile("[a-z0-9][a-z0-9-]{0,62}");

  /** These mean something else on each switch, or for each tenant. */
  private static final Set<MatchField> NOT_HEADERS =
      EnumSet.of(
          MatchField.IN_PORT,
          MatchField.STAGE,
          MatchField.SRC_GROUP,
          MatchField.DST_GROUP,
          MatchField.REPLY,
          MatchField.RELATED,
          MatchField.CONNECTION_PROTO,
          MatchField.CONNECTION_PORT,
          MatchField.CONNECTION_END);

  private GuardSpecs() {}

  /**
   * One that says nothing of the IP version makes a match for each. Throws {@link
   * InvalidPolicyException}, which names a bad one.
   */
  public static List<Match> matches(List<MatchSpec> deny) {
    InvalidPolicyException.requireRange(
        "the number of matches in deny", deny.size(), 1, MAX_ENTRIES);
    var matches = new ArrayList<Match>();
    for (MatchSpec spec : deny) {
      try {
        Match match = MatchSpecs.read(spec);
        for (Condition each : match.conditions()) {
          if (NOT_HEADERS.contains(each.field())) {
            throw new InvalidPolicyException("a guard can't match " + each.field().jsonName());
          }
        }
        matches.add(match);
        if (!spec.hasIpVersion()
            && !spec.hasIpSrc()
            && !spec.hasIpDst()
            && !spec.hasIcmpType()
            && !spec.hasIcmpCode()) {
          MatchSpec twin = spec.toBuilder().setIpVersion(IpVersion.V6.number()).build();
          matches.add(MatchSpecs.read(withIcmpOfItsVersion(twin)));
        }
      } catch (InvalidPolicyException e) {
        throw new InvalidPolicyException("deny[%d]: %s".formatted(deny.indexOf(spec), e.reason()));
      }
    }
    return matches;
  }

  /** Protocol 1 is ICMP only over IPv4. Takes a valid match. */
  public static MatchSpec withIcmpOfItsVersion(MatchSpec spec) {
    return spec.getIpProto() == Match.ICMP
        ? spec.toBuilder().setIpProto(MatchSpecs.read(spec).ipSrc().version().icmp()).build()
        : spec;
  }

  /** The matches of one flow entry each that make up a valid guard. */
  public static List<Match> flowsOf(Guard guard) {
    return matches(guard.getDenyList()).stream()
        .flatMap(match -> match.asFlows().stream())
        .distinct()
        .limit(MAX_ENTRIES + 1)
        .toList();
  }

  public static int entryCount(List<Guard> guards) {
    return guards.stream()
        .mapToInt(guard -> flowsOf(guard).size() * Math.max(1, guard.getTenantsCount()))
        .sum();
  }

  /** Throws {@link InvalidPolicyException} unless a switch can hold them all. */
  public static void requireValid(List<Guard> guards) {
    InvalidPolicyException.requireRange("the number of guards", guards.size(), 0, MAX_GUARDS);
    guards.forEach(GuardSpecs::requireValid);
    if (entryCount(guards) > MAX_ENTRIES) {
      throw new InvalidPolicyException(
          "the guards would take more than %d entries on a switch. Name fewer ports or tenants, or remove a guard"
              .formatted(MAX_ENTRIES));
    }
  }

  private static void requireValid(Guard guard) {
    if (!NAME.matcher(guard.getName()).matches()) {
      throw new InvalidPolicyException(
          "the guard's name \"%.80s\" must match %s".formatted(guard.getName(), NAME));
    }
    InvalidPolicyException.requireRange(
        "the length of the comment", guard.getComment().length(), 0, MAX_COMMENT);
    InvalidPolicyException.requireRange(
        "the number of tenants", guard.getTenantsCount(), 0, MAX_TENANTS);
    InvalidPolicyException.requireRange(
        "the guard's size in bytes",
        guard.toBuilder().clearTenantNames().build().getSerializedSize(),
        0,
        MAX_BYTES);
    InvalidPolicyException.requireRange(
        "the number of tenants' names", guard.getTenantNamesCount(), 0, guard.getTenantsCount());
    guard.getTenantNamesList().forEach(TenantId::new);
    if (matches(guard.getDenyList()).contains(Match.ALL) && guard.getTenantsCount() == 0) {
      throw new InvalidPolicyException(
          "that would deny every packet of every tenant. Name a protocol, an address or some tenants");
    }
  }

  public static boolean isValid(GuardSet set) {
    return isValid(set.getGuardsList());
  }

  public static boolean isValid(List<Guard> guards) {
    try {
      requireValid(guards);
      return true;
    } catch (InvalidPolicyException _) {
      return false;
    }
  }

  /** The number by which a guard covers the tenant of that name. */
  public static Optional<TenantNumber> numberOf(TenantId tenant, GuardSet set) {
    for (Guard guard : set.getGuardsList().reversed()) {
      int index = guard.getTenantNamesList().indexOf(tenant.value());
      if (index >= 0) {
        return Optional.of(new TenantNumber(guard.getTenants(index)));
      }
    }
    return Optional.empty();
  }

  public static Guard sealed(Guard.Builder guard, DigestKey key) {
    return guard
        .setSeal(
            key.seal("guard " + HexFormat.of().formatHex(guard.clearSeal().build().toByteArray())))
        .build();
  }
}
