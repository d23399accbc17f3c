package dev.hitless.network.source;

import dev.hitless.policy.Attachment;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.IpVersion;
import dev.hitless.policy.Match;
import dev.hitless.policy.Policy;
import dev.hitless.policy.Port;
import dev.hitless.policy.Prefix;
import dev.hitless.policy.SwitchId;
import dev.hitless.policy.TenantId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * One tenant's network.
 *
 * @param clauses in order: the first that covers a packet decides, and the rest is denied
 * @param throughOneOf all traffic crosses one of these; empty if it needn't
 * @param warnings what is allowed, but likely not what was meant
 * @param needOfStages where a rule first has a group, a prefix, a range, an ICMP type or a port of
 *     SCTP, or where addresses nest on one port
 * @param level the highest format level whose rules it may compile to
 * @param learnsOpenConnections whether its edges learn a TCP connection from its client's segments
 *     even where no rule names the server's port
 */
public record Network(
    TenantId tenant,
    List<Endpoint> endpoints,
    List<Clause> clauses,
    List<NamedSwitch> throughOneOf,
    List<NamedSwitch> avoid,
    boolean asksForExplicitPaths,
    List<String> warnings,
    SourceLocation start,
    Optional<SourceLocation> needOfStages,
    int level,
    boolean learnsOpenConnections) {
  static final int LATEST_LEVEL = 14;

  public boolean isLevel6() {
    return level >= 6;
  }

  public boolean isLevel10() {
    return level >= 10;
  }

  public boolean isLevel11() {
    return level >= 11;
  }

  public boolean isLevel14() {
    return level >= 14;
  }

  /** Whether its paths are left to the underlay, which can't avoid a switch for one tenant. */
  public boolean usesUnderlay() {
    return isLevel6() && avoid.isEmpty() && !asksForExplicitPaths;
  }

  /** Rules can then name no ICMP type, and all of ICMP would be too much to let in instead. */
  public Network belowLevel6() {
    if (needOfStages.isPresent()) {
      throw needOfStages
          .get()
          .error(
              "IPv6, groups, prefixes, port ranges, ICMP types, SCTP's ports, replies over UDP, second places and endpoints that share a port and addresses need format level 6. Raise the level first");
    }
    List<Clause> stateless = withoutTracking().clauses;
    List<Clause> kept =
        stateless.stream()
            .filter(each -> !each.service().equals(Service.FRAGMENTATION_NEEDED))
            .toList();
    var more = new ArrayList<>(warnings);
    if (kept.size() < stateless.size()) {
      more.add(
          "below format level 6, replies are told by their ports alone, and don't include ICMP's \"fragmentation needed\". Apply this file again once the level is raised");
    }
    firstWithoutMac(endpoints.stream())
        .ifPresent(
            each ->
                more.add(
                    "%s: %s has no mac, and so gets no TCP below format level 6. Give it one, or apply this file again once the level is raised"
                        .formatted(each.line(), each.name())));
    return new Network(
        tenant,
        endpoints,
        kept,
        throughOneOf,
        avoid,
        asksForExplicitPaths,
        more,
        start,
        needOfStages,
        5,
        false);
  }

  /** Its rules then vouch for no opener, and judge ICMP errors by their two sides alone. */
  public Network belowLevel10() {
    return with(Math.min(level, 9), false);
  }

  /** As release 0.7.0 compiles it. */
  public Network belowLevel11() {
    return with(Math.min(level, 10), false);
  }

  /** As releases 0.8.0 to 0.10.0 compile it. */
  public Network belowLevel14() {
    return with(Math.min(level, 13), learnsOpenConnections);
  }

  public Network learningOpenConnections() {
    return with(level, true);
  }

  private Network with(int level, boolean learnsOpenConnections) {
    return new Network(
        tenant,
        endpoints,
        clauses,
        throughOneOf,
        avoid,
        asksForExplicitPaths,
        warnings,
        start,
        needOfStages,
        level,
        learnsOpenConnections);
  }

  /** Without the switches to avoid, and the waypoints to choose from, that have left the fabric. */
  public Network among(Fabric fabric) {
    Predicate<NamedSwitch> exists = named -> fabric.find(named.id()).isPresent();
    return new Network(
        tenant,
        endpoints,
        clauses,
        throughOneOf.stream().anyMatch(exists)
            ? throughOneOf.stream().filter(exists).toList()
            : throughOneOf,
        avoid.stream().filter(exists).toList(),
        asksForExplicitPaths,
        warnings,
        start,
        needOfStages,
        level,
        learnsOpenConnections);
  }

  /** With the ports that {@link InterfacePorts} gives its interfaces. */
  public Network withPorts(Policy inUse, Predicate<Port> isTaken) {
    return new Network(
        tenant,
        InterfacePorts.givenTo(endpoints, inUse, isTaken),
        clauses,
        throughOneOf,
        avoid,
        asksForExplicitPaths,
        warnings,
        start,
        needOfStages,
        level,
        learnsOpenConnections);
  }

  /** The same rules and paths for other endpoints. */
  Network with(List<Endpoint> others, UnaryOperator<Selection> sideAmongThem) {
    var sides = new HashMap<Selection, Selection>();
    return new Network(
        tenant,
        others,
        clauses.stream()
            .map(each -> each.with(side -> sides.computeIfAbsent(side, sideAmongThem)))
            .toList(),
        throughOneOf,
        avoid,
        asksForExplicitPaths,
        List.of(),
        start,
        needOfStages,
        level,
        learnsOpenConnections);
  }

  static Optional<Endpoint> firstWithoutMac(Stream<Endpoint> endpoints) {
    return endpoints.filter(each -> each.attachment().mac() == Attachment.NO_MAC).findFirst();
  }

  /** With replies told from requests as before format level 6. */
  public Network withoutTracking() {
    List<Clause> stateless =
        clauses.stream()
            .flatMap(each -> each.tracked() ? each.withStatelessReplies() : Stream.of(each))
            .distinct()
            .toList();
    return new Network(
        tenant,
        endpoints,
        stateless,
        throughOneOf,
        avoid,
        asksForExplicitPaths,
        warnings,
        start,
        needOfStages,
        level,
        learnsOpenConnections);
  }

  /** The versions of IP that its endpoints use. */
  public List<IpVersion> versions() {
    return endpoints.stream().map(each -> each.address().version()).distinct().sorted().toList();
  }

  /** What it says about one version of IP. */
  public Network in(IpVersion version) {
    return new Network(
        tenant,
        endpoints.stream().filter(each -> each.address().version() == version).toList(),
        clauses.stream().flatMap(each -> each.in(version)).toList(),
        throughOneOf,
        avoid,
        asksForExplicitPaths,
        warnings,
        start,
        needOfStages,
        level,
        learnsOpenConnections);
  }

  /** Addresses behind an attachment. Where endpoints' addresses nest, the longest prefix wins. */
  public record Endpoint(
      String name, SwitchId switchId, Attachment attachment, Prefix address, SourceLocation line) {

    /** Two interfaces may have one port number until {@link InterfacePorts} has chosen theirs. */
    boolean sharesPortWith(Endpoint other) {
      return attachment.port() == other.attachment.port()
          && switchId.equals(other.switchId)
          && attachment.interfaceId().equals(other.attachment.interfaceId());
    }
  }

  /**
   * Allows or denies one service in one direction.
   *
   * @param reply whether it is the other direction of what the file wrote
   * @param tracked whether the replies to what it allows pass too, and ICMP errors about either
   */
  public record Clause(
      boolean allow,
      Selection from,
      Selection to,
      Service service,
      boolean reply,
      boolean tracked,
      SourceLocation line) {
    /** The same about the replies to its packets. Empty for a type of ICMP that has none. */
    public Optional<Clause> reversed(boolean allows) {
      return service.replies().map(back -> new Clause(allows, to, from, back, true, tracked, line));
    }

    private Clause with(UnaryOperator<Selection> sides) {
      return new Clause(allow, sides.apply(from), sides.apply(to), service, reply, tracked, line);
    }

    private Stream<Clause> in(IpVersion version) {
      return service.in(version).stream()
          .map(each -> new Clause(allow, from, to, each, reply, tracked, line));
    }

    /** Itself, and what covers its replies by their ports alone. */
    Stream<Clause> withStatelessReplies() {
      var plain = new Clause(allow, from, to, service, false, false, line);
      // A large packet may be a request or a reply, so a router on either side may have to say so.
      Stream<Clause> tooLarge =
          Stream.of(
              new Clause(true, to, from, Service.FRAGMENTATION_NEEDED, true, false, line),
              new Clause(true, from, to, Service.FRAGMENTATION_NEEDED, true, false, line));
      return Stream.of(
              Stream.of(plain), plain.reversed(allow).stream(), tooLarge.filter(_ -> allow))
          .flatMap(some -> some);
    }

    public boolean allowsReplies() {
      return allow && reply;
    }

    /** No reply gets through to such a port, wherever in the file this is. */
    public boolean deniesPort() {
      return !allow && Match.hasPorts(service.protocol()) && service.dstPort() != Match.ANY;
    }
  }

  /** A switch as the file names it, which the fabric may not have. */
  public record NamedSwitch(SwitchId id, SourceLocation line) {}

  /** Ends the name under which a file gives a moving machine its second place. */
  public static final String SECOND_PLACE = "-next";

  /** The name of the machine of which that may be a further place. */
  public static String firstPlaceOf(String item) {
    int end = item.length();
    while (item.startsWith(SECOND_PLACE, end - SECOND_PLACE.length())) {
      end -= SECOND_PLACE.length();
    }
    return item.substring(0, end);
  }

  public static List<Endpoint> secondPlacesIn(List<Endpoint> endpoints) {
    var seen = new HashSet<Prefix>();
    return endpoints.stream().filter(each -> !seen.add(each.address())).toList();
  }
}
