package dev.hitless.checker.model;

import java.util.HexFormat;
import java.util.Set;

/**
 * A VLAN on an edge port, and the Ethernet address that frames delivered there are sent to.
 *
 * @param sources those that get in; all do if there are none
 * @param peering {@code TENANT>PEER} if it leads to another tenant; empty if to a host
 */
public record Attachment(
    String switchId, int port, int vlan, long mac, Set<Prefix> sources, String peering)
    implements Entry {
  /** In the place of a VLAN. */
  public static final int UNTAGGED = 0;

  static final int MAX_PROXY_ARP = 256;

  /** What an attachment without an address delivers to. */
  public static final long BROADCAST = (1L << 48) - 1;

  public Attachment(String switchId, int port, int vlan) {
    this(switchId, port, vlan, BROADCAST);
  }

  public Attachment(String switchId, int port, int vlan, long mac) {
    this(switchId, port, vlan, mac, Set.of(), "");
  }

  /** The tenant that it leads to. Empty if it leads to a host. */
  public String peer() {
    return peering.substring(peering.indexOf('>') + 1);
  }

  public Attachment withSources(Set<Prefix> others) {
    return others.equals(sources)
        ? this
        : new Attachment(switchId, port, vlan, mac, others, peering);
  }

  /** Whatever its subnet and proxyArp are, which change the way of no probe. */
  public int mostFlows() {
    return sources.isEmpty()
        ? 1
        : 3 * (sources.size() + 1)
            + MAX_PROXY_ARP
            + (mac == BROADCAST ? 4 : 0)
            + (sources.stream().anyMatch(Prefix::isIpv6) ? 10 : 0);
  }

  boolean admits(Prefix source) {
    return sources.isEmpty() || sources.stream().anyMatch(source::overlaps);
  }

  @Override
  public Attachment identity() {
    return mac == BROADCAST && sources.isEmpty() && peering.isEmpty()
        ? this
        : new Attachment(switchId, port, vlan);
  }

  public String macText() {
    return HexFormat.of().toHexDigits(mac, 12).replaceAll("(..)(?!$)", "$1:");
  }

  @Override
  public String toString() {
    String address = mac == BROADCAST ? "" : " mac " + macText();
    return switchId
        + " port "
        + port
        + (vlan == UNTAGGED ? " untagged" : " vlan " + vlan)
        + address
        + (peering.isEmpty() ? "" : " as " + peering)
        + (sources.isEmpty() ? "" : " from " + sources);
  }
}
