package dev.hitless.controller.core.rollout;

import dev.hitless.policy.Attachment;
import dev.hitless.policy.InterfaceIds;
import dev.hitless.policy.InvalidPolicyException;
import dev.hitless.policy.Port;
import dev.hitless.policy.SwitchId;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * One entry of the ports at which an operator's token may add attachments.
 *
 * @param switches a switch's name, or a prefix that ends in a star
 * @param interfaces likewise an interface's id, or empty if the entry goes by numbers
 */
public record TokenPorts(String switches, Range ports, Range vlans, String interfaces) {
  private static final String RANGE = "(\\*|\\d{1,5}(?:-\\d{1,5})?)";
  private static final String NUMBERS = RANGE + "(?::(untagged)|:" + RANGE + ")?";
  private static final String INTERFACES = "interface=(\\*|[A-Za-z0-9][\\w.:>-]{0,127}\\*?)";
  private static final Pattern FORM =
      Pattern.compile("(\\*|[a-z0-9][a-z0-9-]{0,62}\\*?):(?:" + NUMBERS + "|" + INTERFACES + ")");

  /** Both ends are included. */
  record Range(int first, int last) {
    private static final Range ALL = new Range(0, Integer.MAX_VALUE);

    private static Range parse(String name, @Nullable String text, int highest) {
      if (text == null || text.equals("*")) {
        return ALL;
      }
      String[] ends = text.split("-", 2);
      var range = new Range(Integer.parseInt(ends[0]), Integer.parseInt(ends[ends.length - 1]));
      InvalidPolicyException.requireRange(name, range.first, 1, highest);
      InvalidPolicyException.requireRange("the last " + name, range.last, range.first, highest);
      return range;
    }

    private boolean includes(int number) {
      return first <= number && number <= last;
    }
  }

  /**
   * Reads {@code SWITCH:PORTS[:VLANS]} or {@code SWITCH:interface=IDS}, and refuses anything else.
   */
  public static TokenPorts parse(String text) {
    Matcher parts = FORM.matcher(text);
    if (!parts.matches()) {
      throw new InvalidPolicyException(
          "\"%.80s\" names no ports. Write it like leaf-1:3, rack7-*:1-24, leaf-2:*:100-199 with VLANs, or leaf-3:interface=shop-*"
              .formatted(text));
    }
    return new TokenPorts(
        parts.group(1),
        Range.parse("port", parts.group(2), Port.HIGHEST),
        parts.group(3) == null
            ? Range.parse("vlan", parts.group(4), Attachment.HIGHEST_VLAN)
            : new Range(Attachment.UNTAGGED, Attachment.UNTAGGED),
        Objects.requireNonNullElse(parts.group(5), ""));
  }

  public boolean namesInterfaces() {
    return !interfaces.isEmpty();
  }

  /** Whether it names ports, and only those that interfaces and peerings get. */
  boolean isRangeOfInterfaces() {
    return ports.first() >= InterfaceIds.FIRST_PORT;
  }

  boolean isOn(SwitchId on) {
    return NamePatterns.covers(switches, on.value());
  }

  boolean covers(SwitchId on, Attachment attachment) {
    String id = attachment.interfaceId();
    return isOn(on)
        && (namesInterfaces()
            ? !id.isEmpty() && NamePatterns.covers(interfaces, id)
            : ports.includes(attachment.port()) && vlans.includes(attachment.vlan()));
  }
}
