package dev.hitless.checker.model;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;

/** Reads fabrics and changes in the operators' formats. Fields that it doesn't know are skipped. */
public final class Json {
  private static final ObjectMapper MAPPER = new ObjectMapper();

  private static final int LAST_GROUP = 127;

  private Json() {}

  public static Fabric fabric(String text) {
    JsonNode root = tree(text);
    var capacities = new LinkedHashMap<String, Integer>();
    for (JsonNode node : root.path("switches")) {
      capacities.put(node.path("id").asText(), number(node, "capacity"));
    }
    var links = new ArrayList<Fabric.Link>();
    for (JsonNode node : root.path("links")) {
      links.add(new Fabric.Link(port(node.path("a")), port(node.path("b"))));
    }
    return new Fabric(capacities, links);
  }

  /** Workloads hold bad changes on purpose, so one that makes no sense comes back with a flaw. */
  public static Change change(String text) {
    JsonNode root = tree(text);
    String tenant = root.path("tenant").asText();
    try {
      return new Change(
          tenant,
          root.path("replace").asBoolean(),
          entries(root.path("put"), true),
          entries(root.path("delete"), false));
    } catch (IllegalArgumentException flaw) {
      return new Change(tenant, false, List.of(), List.of(), String.valueOf(flaw.getMessage()));
    }
  }

  private static List<Entry> entries(JsonNode part, boolean withActions) {
    var entries = new ArrayList<Entry>();
    for (JsonNode node : part.path("attachments")) {
      entries.add(
          new Attachment(
              switchId(node),
              number(node, "port"),
              vlan(node),
              mac(node),
              sources(node),
              peering(node)));
    }
    for (JsonNode node : part.path("rules")) {
      Action action = withActions ? action(node.path("action")) : Action.DROP;
      if (withActions
          && truth(node.path("action"), "reopen") == 1
          && !(action.goesOn() && truth(node.path("match"), "reply") != Match.ANY)) {
        throw new IllegalArgumentException(node + " can't reopen");
      }
      entries.add(
          new Rule(switchId(node), number(node, "priority"), match(node.path("match")), action));
    }
    return entries;
  }

  private static int vlan(JsonNode parent) {
    int vlan = number(parent, "vlan");
    boolean untagged = truth(parent, "untagged") == 1;
    if (untagged ? vlan > 0 : vlan == 0) {
      throw new IllegalArgumentException("vlan can't be " + vlan);
    }
    return untagged ? Attachment.UNTAGGED : vlan;
  }

  private static String peering(JsonNode attachment) {
    String id = attachment.path("interface").asText();
    return id.contains(">") ? id : "";
  }

  private static Set<Prefix> sources(JsonNode attachment) {
    var sources = new HashSet<Prefix>();
    attachment.path("addresses").forEach(each -> sources.add(Prefix.parse(each.asText())));
    var remote = new ArrayList<Prefix>();
    attachment.path("proxyArp").forEach(each -> remote.add(Prefix.parse(each.asText())));
    if (weight(attachment.path("addresses")) > 1_024
        || weight(attachment.path("proxyArp")) > (sources.isEmpty() ? 0 : Attachment.MAX_PROXY_ARP)
        || remote.stream().anyMatch(Prefix::hasHostBits)
        || (truth(attachment, "learnMac") == 1
            && (sources.isEmpty()
                || sources.stream().anyMatch(Prefix::isIpv6)
                || attachment.hasNonNull("mac")))
        || (attachment.hasNonNull("interface")
            && (sources.isEmpty() || vlan(attachment) != Attachment.UNTAGGED))
        || sources.stream().anyMatch(Prefix::hasHostBits)
        || (attachment.hasNonNull("subnet") && !isSubnetFor(attachment.path("subnet"), 32, sources))
        || (attachment.hasNonNull("subnet6")
            && !isSubnetFor(attachment.path("subnet6"), 128, sources))) {
      throw new IllegalArgumentException(
          "the addresses or the subnet can't be as in " + attachment);
    }
    return Set.copyOf(sources);
  }

  private static int weight(JsonNode prefixes) {
    return StreamSupport.stream(prefixes.spliterator(), false)
        .mapToInt(each -> each.asText().contains(":") ? 4 : 1)
        .sum();
  }

  /** A subnet changes the way of no probe, so only its validity counts. */
  private static boolean isSubnetFor(JsonNode subnet, int bits, Set<Prefix> sources) {
    Prefix prefix = prefix(subnet, "prefix");
    JsonNode dhcp = subnet.path("dhcp");
    int mtu = number(dhcp, "mtu");
    return !sources.isEmpty()
        && !prefix.hasHostBits()
        && prefix.length() >= 1
        && prefix.bits() == bits
        && prefix.length() <= bits - 2
        && (!subnet.hasNonNull("gateway") || prefix.hasHost(prefix(subnet, "gateway")))
        && (!subnet.hasNonNull("dhcp") || sources.stream().anyMatch(prefix::hasHost))
        && (mtu == Match.ANY || (mtu >= (bits == 32 ? 576 : 1_280) && mtu <= 65_535))
        && dhcp.path("dns").size() <= 8
        && StreamSupport.stream(dhcp.path("dns").spliterator(), false)
            .map(server -> Prefix.parse(server.asText()))
            .allMatch(server -> server.bits() == bits && server.length() == bits);
  }

  private static long mac(JsonNode attachment) {
    if (!attachment.hasNonNull("mac")) {
      return Attachment.BROADCAST;
    }
    String text = attachment.path("mac").asText();
    if (!text.matches("\\p{XDigit}{2}(:\\p{XDigit}{2}){5}")) {
      throw new IllegalArgumentException("mac can't be " + text);
    }
    return Long.parseLong(text.replace(":", ""), 16);
  }

  private static Match match(JsonNode node) {
    Prefix source = prefix(node, "ipSrc");
    Prefix target = prefix(node, "ipDst");
    int version = number(node, "ipVersion");
    if (version == 6 || source.isIpv6() || target.isIpv6()) {
      source = source.equals(Prefix.ANY) ? Prefix.ANY_IPV6 : source;
      target = target.equals(Prefix.ANY) ? Prefix.ANY_IPV6 : target;
    }
    if (source.isIpv6() != target.isIpv6()
        || (version != Match.ANY && version != (source.isIpv6() ? 6 : 4))) {
      throw new IllegalArgumentException(node + " is of no one version of IP");
    }
    return new Match(
        number(node, "inPort"),
        source,
        target,
        number(node, "ipProto"),
        firstPort(node, "srcPort"),
        firstPort(node, "dstPort"),
        number(node, "dscp"),
        truth(node, "laterFragment"),
        details(node));
  }

  private static Details details(JsonNode match) {
    if (truth(match, "opensConnection") == 0) {
      throw new IllegalArgumentException("opensConnection can't be false");
    }
    return new Details(
        number(match.path("srcPortRange"), "last"),
        number(match.path("dstPortRange"), "last"),
        truth(match, "opensConnection") == 1,
        number(match, "icmpType"),
        number(match, "icmpCode"),
        new Stage(number(match, "stage"), group(match, "srcGroup"), group(match, "dstGroup")),
        truth(match, "reply"),
        truth(match, "related"),
        new Details.Quoted(
            number(match, "connectionProto"),
            firstPort(match, "connectionPort"),
            number(match.path("connectionPortRange"), "last"),
            prefix(match, "connectionEnd")));
  }

  private static Set<Integer> groups(JsonNode action, String field) {
    if (!action.hasNonNull(field)) {
      return Set.of();
    }
    var groups = new TreeSet<Integer>();
    action.path(field).path("numbers").forEach(number -> groups.add(number.asInt(-1)));
    if (groups.isEmpty() || groups.first() < 0 || groups.last() > LAST_GROUP) {
      throw new IllegalArgumentException(field + " can't be " + action.path(field));
    }
    return groups;
  }

  private static Set<Integer> group(JsonNode match, String field) {
    int group = number(match, field);
    if (group > LAST_GROUP) {
      throw new IllegalArgumentException(field + " can't be " + group);
    }
    return group == Match.ANY ? Set.of() : Set.of(group);
  }

  private static int firstPort(JsonNode match, String field) {
    if (!match.hasNonNull(field + "Range")) {
      return number(match, field);
    }
    JsonNode range = match.path(field + "Range");
    int first = number(range, "first");
    int last = number(range, "last");
    if (match.hasNonNull(field) || first == Match.ANY || first > last || last > 65_535) {
      throw new IllegalArgumentException(field + "Range can't be " + range);
    }
    return first;
  }

  private static int truth(JsonNode parent, String field) {
    if (!parent.hasNonNull(field)) {
      return Match.ANY;
    }
    return switch (parent.path(field).asText()) {
      case "true" -> 1;
      case "false" -> 0;
      default -> throw new IllegalArgumentException(field + " can't be " + parent.path(field));
    };
  }

  private static Action action(JsonNode node) {

    var next =
        new Stage(
            number(node, "nextStage"), groups(node, "setSrcGroups"), groups(node, "setDstGroups"));
    if (!next.equals(Stage.UNNAMED)) {
      if (node.size()
          > Stream.of("reopen", "nextStage", "setSrcGroups", "setDstGroups")
              .filter(node::has)
              .count()) {
        throw new IllegalArgumentException("the action " + node + " does more than go on");
      }
      return new Action(Action.NONE, Action.NONE, Action.NONE, next);
    }
    if (node.has("towards")) {
      if (node.size() > (node.has("setDscp") ? 2 : 1) || node.path("towards").asText().isEmpty()) {
        throw new IllegalArgumentException("the action " + node + " must only name a switch");
      }
      return Action.carryTo(node.path("towards").asText().intern())
          .settingDscp(number(node, "setDscp"));
    }
    var action = new Action(number(node, "output"), vlan(node), number(node, "setDscp"));
    if (node.path("drop").asBoolean() != action.drops()) {
      throw new IllegalArgumentException("the action " + node + " must either drop or output");
    }
    return truth(node, "copy") == 1 ? action.copying() : action;
  }

  private static Prefix prefix(JsonNode parent, String field) {
    return parent.hasNonNull(field) ? Prefix.parse(parent.path(field).asText()) : Prefix.ANY;
  }

  /** Protobuf's JSON mapping allows a number to be quoted. */
  private static int number(JsonNode parent, String field) {
    if (!parent.hasNonNull(field)) {
      return Match.ANY;
    }
    JsonNode node = parent.path(field);
    double value = node.asDouble(-1);
    if (value < 0 || value != (int) value) {
      throw new IllegalArgumentException(field + " can't be " + node);
    }
    return (int) value;
  }

  private static Fabric.Port port(JsonNode node) {
    return new Fabric.Port(switchId(node), number(node, "port"));
  }

  private static String switchId(JsonNode node) {
    return node.path("switch").asText();
  }

  private static JsonNode tree(String text) {
    try {
      return MAPPER.readTree(text);
    } catch (JsonProcessingException e) {
      throw new IllegalArgumentException("not JSON: " + e.getOriginalMessage(), e);
    }
  }
}
