package dev.hitless.policy;

import java.util.HexFormat;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.regex.Pattern;

/** A VLAN on an edge port, which are its identity, and the host's addresses if they are known. */
public record Attachment(int port, int vlan, long mac, Addressing addressing) implements Entry {
  public static final long NO_MAC = -1;
  public static final int HIGHEST_VLAN = 4094;

  /** In the place of a VLAN, for the frames that have no tag. No frame may carry this id. */
  public static final int UNTAGGED = 4095;

  private static final Pattern MAC = Pattern.compile("\\p{XDigit}{2}(:\\p{XDigit}{2}){5}");

  public Attachment {
    InvalidPolicyException.requireRange("port", port, 1, Port.HIGHEST);
    if (vlan != UNTAGGED) {
      requireVlanId(vlan);
    }
    InvalidPolicyException.requireRange("mac", mac, NO_MAC, (1L << 48) - 1);
    if (mac != NO_MAC && addressing.learnsMac()) {
      throw new InvalidPolicyException("give either mac or learnMac, not both");
    }
  }

  public Attachment(int port, int vlan, long mac) {
    this(port, vlan, mac, Addressing.NONE);
  }

  /** Refuses all but the ids that a frame may carry. */
  public static int requireVlanId(int vlan) {
    InvalidPolicyException.requireRange("vlan", vlan, 1, HIGHEST_VLAN);
    return vlan;
  }

  /** "untagged", or the label and then the id. */
  public static String describeVlan(String label, int vlan) {
    return vlan == UNTAGGED ? "untagged" : label + vlan;
  }

  /** Reads an address such as 02:00:00:00:01:0a. Empty if the text is none. */
  public static OptionalLong parseMac(String text) {
    return MAC.matcher(text).matches()
        ? OptionalLong.of(HexFormat.fromHexDigitsToLong(text.replace(":", "")))
        : OptionalLong.empty();
  }

  /** The host's address as {@link #parseMac} reads it, if it is known. */
  public Optional<String> macText() {
    if (mac == NO_MAC) {
      return Optional.empty();
    }
    byte[] octets = HexFormat.of().parseHex(HexFormat.of().toHexDigits(mac, 12));
    return Optional.of(HexFormat.ofDelimiter(":").formatHex(octets));
  }

  /** Whether it leads to another tenant, and not to a host. */
  public boolean isPeering() {
    return Peering.isId(interfaceId());
  }

  /** {@link InterfaceIds#NONE} if its port is known by its number. */
  public String interfaceId() {
    return addressing.interfaceId();
  }

  /** Port and VLAN in one number, unique on a switch. */
  public int place() {
    return port << 12 | vlan;
  }

  public static int portOf(int place) {
    return place >>> 12;
  }

  public static int vlanOf(int place) {
    return place & 0xfff;
  }

  /** The addresses are left out, since they take long to hash and the place nearly always tells. */
  @Override
  public int hashCode() {
    return place();
  }

  @Override
  public String toString() {
    return "attachment [port "
        + port
        + ", "
        + describeVlan("vlan ", vlan)
        + (interfaceId().isEmpty() ? "" : ", interface " + interfaceId())
        + "]";
  }
}
