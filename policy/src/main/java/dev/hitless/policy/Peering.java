package dev.hitless.policy;

import java.util.Optional;

/**
 * One tenant's half of a cable to another on the same switch. It is an attachment whose interface
 * is {@code TENANT>PEER}, which no hypervisor's id can be. The switch joins it to {@code
 * PEER>TENANT} and to nothing else, so both must agree. See journal/decisions/peering.md.
 */
public record Peering(TenantId tenant, TenantId peer) {
  /**
   * Of a slice that has one. Open vSwitch follows a packet through 64 lookups on one switch, and
   * here two tenants share those.
   */
  public static final int MAX_STAGES = 24;

  /** What is delivered to a peer is sent to this. No host sees it. */
  public static final long MAC = 0x0200_0000_0002L;

  private static final char JOINS = '>';

  public Peering {
    if (tenant.equals(peer)) {
      throw new InvalidPolicyException(tenant + " can't be its own peer. Name another tenant");
    }
  }

  /** Whether that interface's id has the form of one. */
  public static boolean isId(String interfaceId) {
    return interfaceId.indexOf(JOINS) >= 0;
  }

  /**
   * Empty for any other interface.
   *
   * @throws InvalidPolicyException if it doesn't name two tenants
   */
  public static Optional<Peering> withId(String interfaceId) {
    int at = interfaceId.indexOf(JOINS);
    return at < 0
        ? Optional.empty()
        : Optional.of(
            new Peering(
                new TenantId(interfaceId.substring(0, at)),
                new TenantId(interfaceId.substring(at + 1))));
  }

  public String id() {
    return tenant.value() + JOINS + peer.value();
  }

  public Peering otherHalf() {
    return new Peering(peer, tenant);
  }

  /** The attachment that is this half, if the slice has it. */
  public Optional<Attachment> in(Slice slice) {
    return InterfaceIds.portsOf(id()).stream()
        .flatMap(port -> slice.attachmentAt(port, Attachment.UNTAGGED).stream())
        .filter(each -> each.interfaceId().equals(id()))
        .findFirst();
  }
}
