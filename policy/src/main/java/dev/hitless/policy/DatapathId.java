package dev.hitless.policy;

import java.util.regex.Pattern;

/** What a switch calls itself over OpenFlow, whichever name its agent was given for it. */
public record DatapathId(long value) {
  public static final DatapathId NONE = new DatapathId(0);

  private static final Pattern TEXT = Pattern.compile("[0-9a-fA-F]{16}");

  /** Reads the form that {@code ovs-ofctl show} prints. */
  public static DatapathId parse(String text) {
    if (!TEXT.matcher(text).matches() || Long.parseUnsignedLong(text, 16) == 0) {
      throw new InvalidPolicyException(
          "a datapath id is 16 hexadecimal digits, not all 0, and \"%.40s\" is not"
              .formatted(text));
    }
    return new DatapathId(Long.parseUnsignedLong(text, 16));
  }

  @Override
  public String toString() {
    return "%016x".formatted(value);
  }
}
