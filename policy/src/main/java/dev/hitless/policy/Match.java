package dev.hitless.policy;

import static dev.hitless.policy.MatchField.DSCP;
import static dev.hitless.policy.MatchField.DST_PORT;
import static dev.hitless.policy.MatchField.IN_PORT;
import static dev.hitless.policy.MatchField.IP_DST;
import static dev.hitless.policy.MatchField.IP_PROTO;
import static dev.hitless.policy.MatchField.IP_SRC;
import static dev.hitless.policy.MatchField.LATER_FRAGMENT;
import static dev.hitless.policy.MatchField.OPENS_CONNECTION;
import static dev.hitless.policy.MatchField.SRC_PORT;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;

/**
 * The packets that a rule applies to: those that meet all its {@link #conditions}. What most rules
 * ask for has a component of its own, where {@link #ANY} matches every value.
 *
 * @param ipSrc of the same IP version as {@code ipDst}, which is the only one that it matches.
 *     Beside an IPv6 prefix, {@link Prefix#ANY} stands for all of IPv6
 * @param laterFragment {@link #LATER} for IP fragments other than the first, {@link #NOT_LATER} for
 *     all other packets. Naming any field of a transport header implies {@link #NOT_LATER}
 * @param opensConnection whether it applies only to TCP segments with SYN and without ACK
 * @param wide the conditions that have no component, in the order of their fields. {@link #of}
 *     sorts conditions out
 */
public record Match(
    int inPort,
    Prefix ipSrc,
    Prefix ipDst,
    int ipProto,
    int srcPort,
    int dstPort,
    int dscp,
    int laterFragment,
    boolean opensConnection,
    List<Condition> wide) {
  public static final int ANY = -1;
  public static final int NOT_LATER = 0;
  public static final int LATER = 1;
  public static final int ICMP = 1;

  /** Clients pick their ports from here on, and few servers have one of them. */
  public static final int FIRST_PORT_OF_CLIENTS = 32_768;

  public static final int TCP = 6;
  public static final int UDP = 17;
  public static final int ICMPV6 = 58;
  public static final int SCTP = 132;

  /** The protocol of every later fragment of IPv6, whatever its datagram's is. */
  public static final int IPV6_FRAGMENT = 44;

  /** All of IPv4. */
  public static final Match ALL = new Match(ANY, Prefix.ANY, Prefix.ANY, ANY, ANY, ANY, ANY);

  public Match {
    if (ipSrc.version() != ipDst.version()) {
      if (!ipSrc.equals(Prefix.ANY) && !ipDst.equals(Prefix.ANY)) {
        throw new InvalidPolicyException(
            "ipSrc %s and ipDst %s must be of one IP version".formatted(ipSrc, ipDst));
      }
      ipSrc = ipSrc.isIpv6() ? ipSrc : Prefix.ANY_IPV6;
      ipDst = ipDst.isIpv6() ? ipDst : Prefix.ANY_IPV6;
    }
    check(IN_PORT, inPort);
    check(IP_PROTO, ipProto);
    check(SRC_PORT, srcPort);
    check(DST_PORT, dstPort);
    check(DSCP, dscp);
    check(LATER_FRAGMENT, laterFragment);
    laterFragment = given(SRC_PORT, srcPort != ANY, ipProto, laterFragment);
    laterFragment = given(DST_PORT, dstPort != ANY, ipProto, laterFragment);
    laterFragment = given(OPENS_CONNECTION, opensConnection, ipProto, laterFragment);
    for (int i = 0; i < wide.size(); i++) {
      MatchField field = wide.get(i).field();
      laterFragment = given(field, field.isInTransportHeader(), ipProto, laterFragment);
      if (field == MatchField.CONNECTION_END && wide.get(i).prefix().version() != ipSrc.version()) {
        throw new InvalidPolicyException(
            "%s needs ipVersion %d"
                .formatted(wide.get(i), wide.get(i).prefix().version().number()));
      }
      if ((field == MatchField.ICMP_TYPE || field == MatchField.ICMP_CODE)
          && ipProto != ipSrc.version().icmp()) {
        throw new InvalidPolicyException(
            "in %s, %s needs ipProto %d"
                .formatted(ipSrc.version(), field.jsonName(), ipSrc.version().icmp()));
      }
    }
  }

  /** A match with no wide conditions. */
  public Match(
      int inPort,
      Prefix ipSrc,
      Prefix ipDst,
      int ipProto,
      int srcPort,
      int dstPort,
      int dscp,
      int laterFragment,
      boolean opensConnection) {
    this(
        inPort,
        ipSrc,
        ipDst,
        ipProto,
        srcPort,
        dstPort,
        dscp,
        laterFragment,
        opensConnection,
        List.of());
  }

  /** A match that says nothing of TCP's flags. */
  public Match(
      int inPort,
      Prefix ipSrc,
      Prefix ipDst,
      int ipProto,
      int srcPort,
      int dstPort,
      int dscp,
      int laterFragment) {
    this(inPort, ipSrc, ipDst, ipProto, srcPort, dstPort, dscp, laterFragment, false);
  }

  /** A match that says nothing of fragments. */
  public Match(
      int inPort, Prefix ipSrc, Prefix ipDst, int ipProto, int srcPort, int dstPort, int dscp) {
    this(inPort, ipSrc, ipDst, ipProto, srcPort, dstPort, dscp, ANY);
  }

  /** Refuses two conditions on one field. */
  public static Match of(Collection<Condition> conditions) {
    var byField = new EnumMap<MatchField, Condition>(MatchField.class);
    for (Condition condition : conditions) {
      MatchField field = condition.field();
      if (byField.put(field, condition) instanceof Condition earlier
          && !(field == MatchField.IP_VERSION && earlier.equals(condition))) {
        throw new InvalidPolicyException(
            "give either %s or %s, not both".formatted(field.jsonName(), field.rangeName()));
      }
    }
    List<Condition> wide = byField.values().stream().filter(Match::isWide).toList();
    wide.forEach(condition -> byField.remove(condition.field()));
    int named = number(byField, MatchField.IP_VERSION);
    IpVersion version = named == IpVersion.V6.number() ? IpVersion.V6 : IpVersion.V4;
    var match =
        new Match(
            number(byField, IN_PORT),
            prefix(byField, IP_SRC, version),
            prefix(byField, IP_DST, version),
            number(byField, IP_PROTO),
            number(byField, SRC_PORT),
            number(byField, DST_PORT),
            number(byField, DSCP),
            number(byField, LATER_FRAGMENT),
            byField.containsKey(OPENS_CONNECTION),
            wide);
    return named == ANY ? match : match.in(version);
  }

  public IpVersion version() {
    return ipSrc.version();
  }

  /** The same for that version. Refuses a match with addresses of the other. */
  public Match in(IpVersion wanted) {
    if (wanted == version()) {
      return this;
    }
    if (!ipSrc.equals(Prefix.ANY) || !ipDst.equals(Prefix.ANY)) {
      throw new InvalidPolicyException(
          "ipVersion is %d, but %s is %s"
              .formatted(wanted.number(), ipSrc.length() > 0 ? ipSrc : ipDst, version()));
    }
    return between(wanted.any(), wanted.any());
  }

  /** The same with other addresses. */
  public Match between(Prefix source, Prefix target) {
    return new Match(
        inPort,
        source,
        target,
        ipProto,
        srcPort,
        dstPort,
        dscp,
        laterFragment,
        opensConnection,
        wide);
  }

  /** This match with more conditions, on fields that it doesn't name. */
  public Match and(Collection<Condition> more) {
    if (more.isEmpty()) {
      return this;
    } else if (wide.isEmpty() && areNewAndInOrder(more)) {
      return new Match(
          inPort,
          ipSrc,
          ipDst,
          ipProto,
          srcPort,
          dstPort,
          dscp,
          laterFragment,
          opensConnection,
          List.copyOf(more));
    }
    List<Condition> all = conditions();
    all.addAll(more);
    return of(all);
  }

  /** All that it asks for, in the order of the fields, and in a list of the caller's own. */
  public List<Condition> conditions() {
    var all = new ArrayList<>(wide);
    addUnlessAny(all, IN_PORT, inPort);
    addUnlessAny(all, IP_SRC, ipSrc);
    addUnlessAny(all, IP_DST, ipDst);
    addUnlessAny(all, IP_PROTO, ipProto);
    addUnlessAny(all, SRC_PORT, srcPort);
    addUnlessAny(all, DST_PORT, dstPort);
    addUnlessAny(all, DSCP, dscp);
    addUnlessAny(all, LATER_FRAGMENT, laterFragment);
    addUnlessAny(all, OPENS_CONNECTION, opensConnection ? 1 : ANY);
    addUnlessAny(all, MatchField.IP_VERSION, ipSrc.isIpv6() ? IpVersion.V6.number() : ANY);
    all.sort(Comparator.comparing(Condition::field));
    return all;
  }

  public static boolean hasPorts(int ipProto) {
    return ipProto == TCP || ipProto == UDP || ipProto == SCTP;
  }

  /** The stage that it names, or {@link #ANY}. */
  public int stage() {
    return valueOf(MatchField.STAGE);
  }

  /** The first value that its wide condition on that field admits, or {@link #ANY}. */
  public int valueOf(MatchField field) {
    for (Condition each : wide) {
      if (each.field() == field) {
        return (int) each.first();
      }
    }
    return ANY;
  }

  /** Whether it has a wide condition on that field. */
  public boolean names(MatchField field) {
    return wide.stream().anyMatch(each -> each.field() == field);
  }

  /** Whether it asks for one source port or one destination port. */
  public boolean namesPort() {
    return srcPort != ANY || dstPort != ANY;
  }

  /** Whether {@link #laterFragment} says more than the rest implies, and so has to be written. */
  public boolean namesLaterFragment() {
    return laterFragment != ANY
        && !namesPort()
        && !opensConnection
        && wide.stream().noneMatch(condition -> condition.field().isInTransportHeader());
  }

  /** Whether no prefix shows that it is of IPv6, which so has to be written. */
  public boolean namesVersion() {
    return ipSrc.isIpv6() && ipSrc.length() + ipDst.length() == 0;
  }

  /** Whether some packet matches both. */
  boolean overlaps(Match other) {
    if (version() != other.version()) {
      return false;
    }
    List<Condition> theirs = other.conditions();
    for (Condition mine : conditions()) {
      if (theirs.stream().anyMatch(it -> it.field() == mine.field() && !it.overlaps(mine))) {
        return false;
      }
    }
    return true;
  }

  /** Whether a flow entry can say exactly this, and be read back as it. */
  public boolean isOneFlow() {
    return wide.stream().allMatch(condition -> condition.isBlock() && !condition.admitsAll());
  }

  /** The size of {@link #asFlows}. */
  int flowCount() {
    return wide.stream().mapToInt(each -> each.blocks().size()).reduce(1, Math::multiplyExact);
  }

  /** Matches of one flow entry each, which don't overlap and together make up this one. */
  public List<Match> asFlows() {
    List<Match> flows = List.of(withoutWide());
    for (Condition condition : wide) {
      if (!condition.admitsAll()) {
        List<Condition> blocks = condition.blocks();
        flows =
            flows.stream()
                .flatMap(flow -> blocks.stream().map(block -> flow.and(List.of(block))))
                .toList();
      }
    }
    return flows;
  }

  Match withoutWide() {
    return new Match(
        inPort, ipSrc, ipDst, ipProto, srcPort, dstPort, dscp, laterFragment, opensConnection);
  }

  /** Most are, and then need no sorting out. */
  private boolean areNewAndInOrder(Collection<Condition> conditions) {
    int last = -1;
    for (Condition each : conditions) {
      if (!isWide(each)
          || each.field().ordinal() <= last
          || (each.field().isPacked() && namesPort())) {
        return false;
      }
      last = each.field().ordinal();
    }
    return true;
  }

  private static boolean isWide(Condition condition) {
    MatchField field = condition.field();
    return field.isPacked()
        ? !condition.isSingle() && field.form() != MatchField.Form.PREFIX
        : field != MatchField.IP_VERSION;
  }

  private static int number(Map<MatchField, Condition> conditions, MatchField field) {
    Condition condition = conditions.get(field);
    return condition == null ? ANY : (int) condition.first();
  }

  private static Prefix prefix(
      Map<MatchField, Condition> conditions, MatchField field, IpVersion version) {
    Condition condition = conditions.get(field);
    return condition == null || condition.prefix().equals(Prefix.ANY)
        ? version.any()
        : condition.prefix();
  }

  private static void addUnlessAny(List<Condition> all, MatchField field, int value) {
    if (value != ANY) {
      all.add(Condition.of(field, value));
    }
  }

  private static void addUnlessAny(List<Condition> all, MatchField field, Prefix prefix) {
    if (prefix.length() > 0) {
      all.add(Condition.of(field, prefix));
    }
  }

  private static void check(MatchField field, int value) {
    if (value != ANY) {
      field.requireValue(field.jsonName(), value);
    }
  }

  /** What {@code laterFragment} comes to if that field of a transport header is named. */
  private static int given(MatchField field, boolean isNamed, int ipProto, int laterFragment) {
    if (!isNamed) {
      return laterFragment;
    }
    field.requireHeader(ipProto, laterFragment);
    return NOT_LATER;
  }

  @Override
  public String toString() {
    var text = new StringJoiner(" ").setEmptyValue("any");
    for (Condition condition : conditions()) {
      if ((condition.field() != LATER_FRAGMENT || namesLaterFragment())
          && (condition.field() != MatchField.IP_VERSION || namesVersion())) {
        text.add(condition.toString());
      }
    }
    return text.toString();
  }
}
