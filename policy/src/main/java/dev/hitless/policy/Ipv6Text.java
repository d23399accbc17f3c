package dev.hitless.policy;

import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * IPv6 addresses as people write them. Java's own parser is in a package that cores may not use.
 */
final class Ipv6Text {
  private static final int DIGITS = 32;
  private static final Pattern PREFIX = Pattern.compile("([\\p{XDigit}:.]{2,45})(?:/(\\d{1,3}))?");
  private static final Pattern ZEROS = Pattern.compile("(?:^|:)0(?::0)+(?::|$)");

  private Ipv6Text() {}

  static Prefix parse(String text) {
    Matcher parts = PREFIX.matcher(text);
    require(parts.matches(), text);
    String[] sides = parts.group(1).split("::", 2);
    String before = digitsOf(sides[0], sides.length == 1, text);
    String after = sides.length == 1 ? "" : digitsOf(sides[1], true, text);
    int zeros = DIGITS - before.length() - after.length();
    int length = parts.group(2) == null ? IpVersion.V6.bits() : Integer.parseInt(parts.group(2));
    require((sides.length == 1 ? zeros == 0 : zeros > 0) && length <= IpVersion.V6.bits(), text);
    ByteBuffer bytes = ByteBuffer.wrap(HexFormat.of().parseHex(before + "0".repeat(zeros) + after));
    return new Prefix(IpVersion.V6, bytes.getLong(), bytes.getLong(), length);
  }

  /** Four for each group. An address may end in one of IPv4. */
  private static String digitsOf(String side, boolean isLast, String whole) {
    String[] groups = side.isEmpty() ? new String[0] : side.split(":", -1);
    var digits = new StringBuilder();
    for (int index = 0; index < groups.length; index++) {
      String group = groups[index];
      if (isLast && index == groups.length - 1 && group.contains(".")) {
        digits.append(HexFormat.of().toHexDigits(Prefix.parse(group).address()));
      } else {
        require(!group.isEmpty() && group.length() <= 4 && !group.contains("."), whole);
        digits.repeat('0', 4 - group.length()).append(group);
      }
    }
    return digits.toString();
  }

  private static void require(boolean valid, String text) {
    if (!valid) {
      throw new InvalidPolicyException(
          "\"%.50s\" is not an IPv6 address or prefix, such as 2001:db8:1::/64".formatted(text));
    }
  }

  /** As in RFC 5952: the first of the longest runs of zeros is left out. */
  static String of(long high, long low) {
    String whole =
        IntStream.range(0, 8)
            .mapToObj(
                group ->
                    Long.toHexString((group < 4 ? high : low) >>> 48 - group % 4 * 16 & 0xffff))
            .collect(Collectors.joining(":"));
    return ZEROS
        .matcher(whole)
        .results()
        .max(Comparator.comparingInt(run -> run.group().replace(":", "").length()))
        .map(run -> whole.substring(0, run.start()) + "::" + whole.substring(run.end()))
        .orElse(whole);
  }
}
