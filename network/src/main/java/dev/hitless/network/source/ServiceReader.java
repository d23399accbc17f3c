package dev.hitless.network.source;

import static dev.hitless.policy.Match.ANY;

import dev.hitless.policy.Match;
import dev.hitless.policy.MatchField;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads the protocol of a rule, with its ports or ICMP types. */
final class ServiceReader {
  private static final int LAST_PORT = 65_535;

  /** An editor may have made a dash of the hyphen. */
  private static final Pattern PORTS = Pattern.compile("([0-9]{1,5})(?: *\\p{Pd} *([0-9]{1,5}))?");

  private static final Pattern TYPE_AND_CODE = Pattern.compile("([0-9]{1,3})(?:/([0-9]{1,3}))?");
  private static final SortedMap<String, String> ICMP_TYPES =
      new TreeMap<>(
          Map.of(
              "echo-reply",
              "0",
              "destination-unreachable",
              "3",
              "port-unreachable",
              "3/3",
              "fragmentation-needed",
              "3/4",
              "redirect",
              "5",
              "echo-request",
              "8",
              "time-exceeded",
              "11",
              "parameter-problem",
              "12"));

  private static final SortedMap<String, String> ICMPV6_TYPES =
      new TreeMap<>(
          Map.of(
              "destination-unreachable",
              "1",
              "port-unreachable",
              "1/4",
              "packet-too-big",
              "2",
              "time-exceeded",
              "3",
              "parameter-problem",
              "4",
              "echo-request",
              "128",
              "echo-reply",
              "129"));

  private ServiceReader() {}

  static List<Service> read(YamlValue rule) {
    int protocol = rule.find("protocol").map(ServiceReader::protocol).orElse(ANY);
    Optional<YamlValue> ports = rule.find("ports");
    Optional<YamlValue> types = rule.find("icmpTypes");
    var whole = new Service(protocol, ANY, ANY);
    if (ports.isPresent() && !Match.hasPorts(protocol)) {
      throw ports.get().line().error("ports need a protocol. Add \"protocol: tcp\", udp or sctp");
    } else if (types.isPresent() && !whole.isIcmp()) {
      throw types.get().line().error("icmpTypes go only with \"protocol: icmp\", or icmpv6");
    }
    return ports
        .or(() -> types)
        .map(
            list ->
                list.atLeastOneItem().stream()
                    .map(item -> whole.isIcmp() ? icmpType(protocol, item) : ports(protocol, item))
                    .toList())
        .orElse(List.of(whole));
  }

  private static int protocol(YamlValue value) {
    return Service.protocolNamed(value.text())
        .orElseThrow(
            () ->
                value
                    .line()
                    .error(
                        "protocol is %s. Use tcp, udp, sctp, icmp, icmpv6 or 0 to 255",
                        value.text()));
  }

  private static Service ports(int protocol, YamlValue item) {
    Matcher written = PORTS.matcher(item.text());
    if (written.matches()) {
      int first = Integer.parseInt(written.group(1));
      int last = written.group(2) == null ? first : Integer.parseInt(written.group(2));
      if (first <= last && last <= LAST_PORT) {
        return new Service(protocol, ANY, first, last - first);
      }
    }
    throw item.line()
        .error(
            "ports has %s. Write a number from 0 to %d, a rising range such as 30000-32767, or a list such as [80, 443]",
            item.text(), LAST_PORT);
  }

  private static Service icmpType(int protocol, YamlValue item) {
    Map<String, String> names = protocol == Match.ICMP ? ICMP_TYPES : ICMPV6_TYPES;
    Matcher written = TYPE_AND_CODE.matcher(names.getOrDefault(item.keyword(), item.text()));
    if (written.matches()) {
      int type = Integer.parseInt(written.group(1));
      int code = written.group(2) == null ? ANY : Integer.parseInt(written.group(2));
      if (Math.max(type, code) <= MatchField.ICMP_TYPE.highest()) {
        return new Service(protocol, type, code);
      }
    }
    throw item.line()
        .error(
            "icmpTypes has %s. Write a type from 0 to 255, one with its code such as 3/4, or one of %s",
            item.text(), String.join(", ", names.keySet()));
  }
}
