package dev.hitless.agent.core.ports;

/**
 * An interface that a bridge has just now.
 *
 * @param id by which a hypervisor knows the machine's interface under any name; empty if none
 * @param group the name of its bond, or else of the port that has only this interface
 * @param groupOrigin of that bond or port
 * @param number that it has in OpenFlow
 * @param requested the number that somebody chose for it, which it gets only if that is free; 0 if
 *     none
 * @param pin the number that an agent has asked for in place of that; 0 if none, or {@link
 *     #OVERRIDDEN}
 */
public record BridgeInterface(
    String name,
    String id,
    Origin origin,
    String group,
    Origin groupOrigin,
    int number,
    int requested,
    int pin,
    boolean hasCarrier,
    Role role) {

  /** Its place in a bond, in the order in which members are tried. */
  public enum Role {
    ALONE,
    ACTIVE,
    STANDBY,
    /** Its bond may send different connections by different members. */
    BALANCED
  }

  /** Somebody has asked for another number since it was pinned. */
  public static final int OVERRIDDEN = -1;

  public static final String BY_ID = "iface-id:";

  /** What a binding to this interface alone says. A name may be given to another machine. */
  public String identity() {
    return id.isEmpty() ? name : BY_ID + id;
  }

  boolean isCalled(String binding) {
    return origin.fits(name, binding)
        || (!id.isEmpty() && (binding.equals(id) || binding.equals(identity())));
  }

  /** As {@link #isCalled}, or as what a network manager makes of it for that port at each boot. */
  boolean isCalledAt(int port, String binding) {
    return isCalled(binding) || (requested == port && origin.isRemadeFrom(name, binding));
  }

  boolean isInGroup(String binding) {
    return groupOrigin.fits(group, binding);
  }

  /** Whether the binding means this interface, or its bond. */
  boolean answersTo(String binding) {
    return isCalled(binding) || isInGroup(binding);
  }
}
