package dev.hitless.network.adopt;

import dev.hitless.network.adopt.OldWalk.Branch;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * What the old flows do with all that a tenant's hosts can send from their own addresses.
 *
 * <p>Rules look only at IP, where flows may look at the Ethernet destination. So a host is taken to
 * address its frames to the receiver, or else to whichever address gets them there: a router's.
 */
final class OldVerdicts {
  private static final FieldBits UNICAST = new FieldBits(HeaderField.ETH_DST, 0, 1L << 40);

  /** Packets that agree in that header, and the ways that they take. */
  record Walk(HostAddress source, Header header, int packets, List<Branch> branches) {}

  /**
   * All that one address sends.
   *
   * @param toHosts the frames that are addressed as each receiver needs
   * @param elsewhere all other unicast IPv4, but for frames with one host's MAC and another's
   *     address
   * @param routed the first leg of what reaches a host only through a router of the tenant's own
   * @param other what is neither unicast IPv4 nor ARP
   */
  record Sent(
      HostAddress source,
      Map<HostAddress, Walk> toHosts,
      List<Walk> elsewhere,
      List<Walk> routed,
      Walk other) {}

  private final OldFabric old;
  private final PacketSets sets;
  private final List<HostAddress> hosts;
  private final List<HostAddress> ownRouters;
  private final int wellFormed;
  private final int toHostsByAddress;
  private final int toHostsByMac;
  private final Map<Fate, OptionalInt> wanted = new HashMap<>();
  private final Map<HostAddress, Integer> ownSources = new HashMap<>();
  private final Map<HostAddress, Integer> innerDestinations = new HashMap<>();

  OldVerdicts(OldFabric old, PacketSets sets, List<HostAddress> hosts) {
    this.old = old;
    this.sets = sets;
    this.hosts = hosts;
    ownRouters = hosts.stream().filter(host -> hosts.stream().anyMatch(host::surrounds)).toList();
    int withoutPorts =
        Stream.of(HeaderField.TCP_FLAGS, HeaderField.DST_PORT, HeaderField.SRC_PORT)
            .map(field -> sets.of(field.is(0)))
            .reduce(PacketSets.ALL, sets::and);
    wellFormed =
        sets.minus(
            sets.or(sets.of(HeaderField.LATER_FRAGMENT.is(0)), withoutPorts),
            sets.of(HeaderField.IP_PROTO.is(0)));
    toHostsByAddress = anyOf(hosts.stream().map(host -> host.as(HeaderField.IP_DST)));
    // A set must leave out the bits that its walk's header fixes.
    toHostsByMac = anyOf(macs().map(Header.UNKNOWN.with(UNICAST)::unknownPartOf));
  }

  List<HostAddress> hosts() {
    return hosts;
  }

  private Stream<FieldBits> macs() {
    return hosts.stream().map(host -> HeaderField.ETH_DST.is(host.attachment().mac())).distinct();
  }

  Sent sentBy(HostAddress source) {
    Header frame = source.frame();
    FieldBits ipv4 = HeaderField.ETH_TYPE.is(HeaderField.IPV4);
    Header packet = frame.with(ipv4, UNICAST, source.as(HeaderField.IP_SRC));
    int own = sets.minus(wellFormed, inside(source, HeaderField.IP_SRC));
    var elsewhere = new ArrayList<>(List.of(walk(source, packet, sets.minus(own, toHostsByMac))));
    List<Long> routers = routersIn(elsewhere.getFirst());
    int toStrangers = sets.minus(own, toHostsByAddress);
    macs().forEach(mac -> elsewhere.add(walk(source, packet.with(mac), toStrangers)));
    var toHosts = new LinkedHashMap<HostAddress, Walk>();
    for (HostAddress target : hosts) {
      if (!target.sharesAttachmentWith(source)) {
        toHosts.put(
            target, walkTo(source, target, packet, sets.minus(own, inside(target)), routers));
      }
    }
    var routed = new ArrayList<Walk>();
    toHosts.forEach((target, direct) -> routed.addAll(throughRouters(direct, target)));
    int carried =
        sets.or(
            sets.and(sets.of(ipv4), sets.of(UNICAST)),
            sets.of(HeaderField.ETH_TYPE.is(HeaderField.ARP)));
    return new Sent(
        source,
        toHosts,
        elsewhere,
        routed,
        walk(source, frame, sets.minus(PacketSets.ALL, carried)));
  }

  /** The packets that are for a host at that place. Empty if the tenant has none there. */
  OptionalInt wantedAt(Fate place) {
    return wanted.computeIfAbsent(
        place,
        _ ->
            hosts.stream()
                .filter(host -> host.receives(place))
                .mapToInt(host -> sets.minus(sets.of(host.as(HeaderField.IP_DST)), inside(host)))
                .reduce(sets::or));
  }

  /** The packets whose source is at that host's attachment, and at no other. */
  int sourcesOnlyAt(HostAddress host) {
    return ownSources.computeIfAbsent(
        host,
        _ ->
            hosts.stream()
                .filter(host::sharesAttachmentWith)
                .map(
                    each ->
                        sets.minus(
                            sets.of(each.as(HeaderField.IP_SRC)), inside(each, HeaderField.IP_SRC)))
                .reduce(PacketSets.NONE, sets::or));
  }

  private Walk walkTo(
      HostAddress source, HostAddress target, Header packet, int packets, List<Long> routers) {
    LongFunction<Walk> byWayOf =
        mac ->
            walk(
                source,
                packet.with(target.as(HeaderField.IP_DST), HeaderField.ETH_DST.is(mac)),
                packets);
    Predicate<Walk> arrives =
        walk -> walk.branches().stream().anyMatch(branch -> target.receives(branch.fate()));
    Walk direct = byWayOf.apply(target.attachment().mac());
    return routers.isEmpty() || arrives.test(direct)
        ? direct
        : routers.stream().map(byWayOf::apply).filter(arrives).findFirst().orElse(direct);
  }

  /** A router is an endpoint whose prefix has other hosts in it. It may have two ports. */
  private List<Walk> throughRouters(Walk direct, HostAddress target) {
    HostAddress source = direct.source();
    int onward = PacketSets.NONE;
    for (HostAddress router : ownRouters) {
      if (router.surrounds(source) && !router.sharesAttachmentWith(target)) {
        Header secondLeg =
            router
                .frame()
                .with(
                    HeaderField.ETH_TYPE.is(HeaderField.IPV4),
                    HeaderField.ETH_DST.is(target.attachment().mac()),
                    source.as(HeaderField.IP_SRC),
                    target.as(HeaderField.IP_DST));
        int dropped = sets.minus(direct.packets(), arriving(direct, target));
        onward = sets.or(onward, arriving(walk(router, secondLeg, dropped), target));
      }
    }
    int packets = onward;
    return ownRouters.stream()
        .filter(router -> packets != PacketSets.NONE && router.surrounds(target))
        .map(router -> direct.header().with(HeaderField.ETH_DST.is(router.attachment().mac())))
        .map(firstLeg -> walk(source, firstLeg, packets))
        .toList();
  }

  int arriving(Walk walk, HostAddress target) {
    return walk.branches().stream()
        .filter(branch -> target.receives(branch.fate()))
        .map(Branch::packets)
        .reduce(PacketSets.NONE, sets::or);
  }

  private List<Long> routersIn(Walk walk) {
    return walk.branches().stream()
        .filter(branch -> branch.fate() instanceof Fate.Delivered)
        .map(branch -> sets.example(branch.packets(), walk.header()).value(HeaderField.ETH_DST))
        .distinct()
        .toList();
  }

  Walk walk(HostAddress source, Header header, int packets) {
    return new Walk(
        source, header, packets, OldWalk.of(old, sets, source.port().switchId(), header, packets));
  }

  private int inside(HostAddress target) {
    return innerDestinations.computeIfAbsent(target, _ -> inside(target, HeaderField.IP_DST));
  }

  /** Of the addresses in its prefix, those that are other hosts'. */
  private int inside(HostAddress outer, HeaderField field) {
    Header within = Header.UNKNOWN.with(outer.as(field));
    return anyOf(
        hosts.stream()
            .filter(outer::surrounds)
            .map(inner -> within.unknownPartOf(inner.as(field))));
  }

  private int anyOf(Stream<FieldBits> choices) {
    return choices.map(sets::of).reduce(PacketSets.NONE, sets::or);
  }
}
