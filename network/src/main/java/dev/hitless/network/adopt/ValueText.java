package dev.hitless.network.adopt;

import dev.hitless.policy.Attachment;
import dev.hitless.policy.InvalidPolicyException;
import dev.hitless.policy.Prefix;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Values as ovs-ofctl writes and reads them. Bad ones throw {@link InvalidPolicyException}. */
final class ValueText {
  private static final Pattern FLAG = Pattern.compile("([-+|]?)([a-z]+|\\[?\\w+]?)");
  private static final List<String> TCP_FLAGS =
      List.of(
          "fin", "syn", "rst", "psh", "ack", "urg", "ece", "cwr", "ns", "[200]", "[400]", "[800]");
  private static final List<String> CT_FLAGS =
      List.of("new", "est", "rel", "rpl", "inv", "trk", "snat", "dnat");

  /** In the order of their numbers, the last of which is 65,535. */
  private static final List<String> RESERVED_PORTS =
      List.of("in_port", "table", "normal", "flood", "all", "controller", "local", "any");

  static final int FIRST_RESERVED_PORT = 0x10000 - RESERVED_PORTS.size();

  private ValueText() {}

  static long number(String text, int bits) {
    try {
      int radix = text.startsWith("0x") ? 16 : text.startsWith("0") ? 8 : 10;
      long value = Long.parseUnsignedLong(radix == 16 ? text.substring(2) : text, radix);
      if (Long.SIZE - Long.numberOfLeadingZeros(value) <= bits) {
        return value;
      }
    } catch (NumberFormatException _) {
      // It gets the same refusal as one that is too large.
    }
    throw new InvalidPolicyException("\"%.40s\" is not a number of %d bits".formatted(text, bits));
  }

  static boolean isReservedPort(String text) {
    return RESERVED_PORTS.contains(text);
  }

  static String reservedPort(int number) {
    return RESERVED_PORTS.get(number - FIRST_RESERVED_PORT);
  }

  static int port(String text) {
    if (isReservedPort(text)) {
      return FIRST_RESERVED_PORT + RESERVED_PORTS.indexOf(text);
    } else if (!text.isEmpty() && !Character.isDigit(text.charAt(0))) {
      throw new InvalidPolicyException(
          "the port %.40s is given by name. Dump the flows again with ovs-ofctl --no-names"
              .formatted(text));
    }
    return (int) number(text, Short.SIZE);
  }

  /** A value, with or without a mask. */
  static FieldBits bits(HeaderField field, String text) {
    if ((field == HeaderField.TCP_FLAGS || field == HeaderField.CT_STATE)
        && !text.isEmpty()
        && !Character.isDigit(text.charAt(0))) {
      return flags(field, text);
    }
    int slash = text.indexOf('/');
    if (slash < 0 || field == HeaderField.IN_PORT) {
      return field.is(value(field, text));
    }
    String mask = text.substring(slash + 1);
    return new FieldBits(
        field,
        value(field, text.substring(0, slash)),
        isAddress(field) && !mask.contains(".") ? maskOfLength(mask) : value(field, mask));
  }

  private static boolean isAddress(HeaderField field) {
    return switch (field) {
      case IP_SRC, IP_DST, ARP_SPA, ARP_TPA -> true;
      default -> false;
    };
  }

  private static long maskOfLength(String text) {
    long length = number(text, Byte.SIZE);
    InvalidPolicyException.requireRange("a prefix length", length, 0, Integer.SIZE);
    return 0xffff_ffffL & -1L << (Integer.SIZE - length);
  }

  private static long value(HeaderField field, String text) {
    return switch (field) {
      case IN_PORT -> port(text);
      case IP_SRC, IP_DST, ARP_SPA, ARP_TPA ->
          Integer.toUnsignedLong(Prefix.parseAddress(field.dumpName(), text));
      case ETH_SRC, ETH_DST ->
          Attachment.parseMac(text)
              .orElseThrow(
                  () ->
                      new InvalidPolicyException("\"%.40s\" is not a MAC address".formatted(text)));
      default -> number(text, field.bits());
    };
  }

  /** Either "+syn-ack", which leaves the others open, or "syn|ack". */
  private static FieldBits flags(HeaderField field, String text) {
    List<String> names = field == HeaderField.TCP_FLAGS ? TCP_FLAGS : CT_FLAGS;
    long value = 0;
    long mask = text.startsWith("+") || text.startsWith("-") ? 0 : field.fullMask();
    Matcher flag = FLAG.matcher(text);
    for (int at = 0; at < text.length(); at = flag.end()) {
      if (!flag.region(at, text.length()).lookingAt() || !names.contains(flag.group(2))) {
        throw new InvalidPolicyException(
            "\"%.40s\" are not flags of %s".formatted(text, field.dumpName()));
      }
      long bit = 1L << names.indexOf(flag.group(2));
      mask |= bit;
      value |= flag.group(1).equals("-") ? 0 : bit;
    }
    return new FieldBits(field, value, mask);
  }

  /** Splits at commas and spaces, but not within brackets or quotes. */
  static List<String> words(String text) {
    var words = new ArrayList<String>();
    int depth = 0;
    int start = 0;
    boolean quoted = false;
    for (int at = 0; at <= text.length(); at++) {
      char next = at < text.length() ? text.charAt(at) : ',';
      if (next == '"') {
        quoted = !quoted;
      } else if (!quoted && (next == '(' || next == ')')) {
        depth += next == '(' ? 1 : -1;
      } else if (!quoted && depth == 0 && (next == ',' || next == ' ' || next == '\t')) {
        if (at > start) {
          words.add(text.substring(start, at));
        }
        start = at + 1;
      }
    }
    if (quoted || depth != 0) {
      throw new InvalidPolicyException("a bracket or a quote is not closed");
    }
    return words;
  }
}
