package dev.hitless.policy;

import java.net.Inet6Address;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** IPv6 addresses as people write them. */
final class Ipv6Text {
  private static final Pattern PREFIX = Pattern.compile("([\\p{XDigit}:.]{2,45})(?:/(\\d{1,3}))?");
  private static final Pattern ZEROS = Pattern.compile("(?:^|:)0(?::0)+(?::|$)");

  private Ipv6Text() {}

  static Prefix parse(String text) {
    Matcher parts = PREFIX.matcher(text);
    try {
      if (parts.matches()
          && Inet6Address.ofLiteral(parts.group(1)) instanceof Inet6Address address) {
        ByteBuffer bytes = ByteBuffer.wrap(address.getAddress());
        int length =
            parts.group(2) == null ? IpVersion.V6.bits() : Integer.parseInt(parts.group(2));
        if (length <= IpVersion.V6.bits()) {
          return new Prefix(IpVersion.V6, bytes.getLong(), bytes.getLong(), length);
        }
      }
    } catch (IllegalArgumentException _) {
      // It is refused below.
    }
    throw new InvalidPolicyException(
        "\"%.50s\" is not an IPv6 address or prefix, such as 2001:db8:1::/64".formatted(text));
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
