package dev.hitless.checker.promise;

import dev.hitless.checker.history.Ending;
import dev.hitless.checker.history.Event.Outage.Kind;
import dev.hitless.checker.history.Event.Probe;
import dev.hitless.checker.model.Attachment;
import dev.hitless.checker.model.Packet;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Tells from a tenant's other probes whether one's edge may, or must, take it for a reply. */
final class Replies {
  private static final List<Boolean> NO = List.of(false);
  private static final List<Boolean> YES = List.of(true);
  private static final List<Boolean> EITHER = List.of(false, true);
  private static final int ICMP = 1;
  private static final int UDP = 17;
  private static final Set<Integer> WITH_PORTS = Set.of(6, UDP, 132);

  /** No tracker forgets a connection sooner. */
  private static final long REMEMBERED_NANOS = 20_000_000_000L;

  private record Entering(Attachment entry, Packet packet) {}

  private final Tenant tenant;
  private final RunFacts facts;
  private final Map<Packet, Long> firstSentNanos = new HashMap<>();
  private final Map<Packet, NavigableMap<Long, Probe>> deliveredByTime = new HashMap<>();
  private final Map<Packet, Set<Entering>> entrances = new HashMap<>();
  private final Map<Packet, Integer> firstOpeningVersions = new HashMap<>();
  private final Map<String, BitSet> trackingVersions = new HashMap<>();

  Replies(Tenant tenant, RunFacts facts) {
    this.tenant = tenant;
    this.facts = facts;
    if (tenant.policy().everTracked()) {
      tenant.dossier().all(Probe.class).forEach(this::add);
    }
  }

  private void add(Probe probe) {
    Packet way = wayOf(probe.packet());
    entrances
        .computeIfAbsent(way, _ -> new HashSet<>())
        .add(new Entering(probe.entry(), probe.packet()));
    if (!(probe.ending() instanceof Ending.Dropped at
        && at.switchId().equals(probe.entry().switchId()))) {
      firstSentNanos.merge(way, probe.sentNanos(), Math::min);
    }
    if (probe.ending() instanceof Ending.Delivered && !probe.packet().laterFragment()) {
      deliveredByTime.computeIfAbsent(way, _ -> new TreeMap<>()).put(probe.endedNanos(), probe);
    }
  }

  /** Whether it is a reply: one answer, or both. */
  List<Boolean> possibleFor(Probe probe) {
    if (!tenant.policy().everTracked()) {
      return NO;
    } else if (facts.isEntangled(tenant.name())) {
      return EITHER;
    }
    Packet way = wayOf(probe.packet());
    var back =
        new Packet(0, 0, way.ipProto(), way.dstPort(), way.srcPort())
            .between(way.target(), way.source());
    if (firstSentNanos.getOrDefault(back, Long.MAX_VALUE) > probe.endedNanos()) {
      return NO;
    }
    Map.Entry<Long, Probe> request =
        deliveredByTime
            .getOrDefault(back, Collections.emptyNavigableMap())
            .lowerEntry(probe.sentNanos());
    return request != null && isRemembered(request.getValue(), probe) ? YES : EITHER;
  }

  /** Open vSwitch, whose probes have no trace, tracks only those of UDP: others are malformed. */
  private boolean isRemembered(Probe request, Probe probe) {
    String edge = probe.entry().switchId();
    Packet packet = probe.packet();
    int oldest = tenant.lineage().inForceBefore(request.sentNanos());
    int newest = tenant.lineage().newestPossibleAt(probe.endedNanos());
    return (probe.traced() ? packet.ipProto() != ICMP : packet.ipProto() == UDP)
        && !packet.laterFragment()
        && ((Ending.Delivered) request.ending()).at().switchId().equals(edge)
        && probe.endedNanos() - request.sentNanos() < REMEMBERED_NANOS
        && trackingVersions
                .computeIfAbsent(edge, tenant.policy()::versionsTrackingOn)
                .nextClearBit(oldest)
            > newest
        && firstOpeningVersions.computeIfAbsent(wayOf(packet), this::firstOpeningVersion) > newest
        && facts.outagesOf(edge).stream()
            .noneMatch(
                outage ->
                    outage.kind() == Kind.REBOOTED
                        && outage.fromNanos() <= probe.endedNanos()
                        && outage.untilNanos() >= request.sentNanos());
  }

  /** From this one on, such a packet may itself have been the first of the connection. */
  private int firstOpeningVersion(Packet way) {
    return IntStream.rangeClosed(1, tenant.policy().version())
        .filter(
            version ->
                entrances.getOrDefault(way, Set.of()).stream()
                    .flatMap(
                        each ->
                            tenant
                                .walker()
                                .walk(each.entry(), each.packet(), version)
                                .steps()
                                .stream())
                    .anyMatch(
                        step ->
                            !step.getFirst().action().drops()
                                && !step.getFirst().action().goesOn()))
        .findFirst()
        .orElse(Integer.MAX_VALUE);
  }

  /** What all packets of one direction of a connection share. */
  private static Packet wayOf(Packet packet) {
    boolean hasPorts = WITH_PORTS.contains(packet.ipProto());
    return new Packet(
            0,
            0,
            packet.ipProto(),
            hasPorts ? packet.srcPort() : 0,
            hasPorts ? packet.dstPort() : 0)
        .between(packet.source(), packet.target());
  }
}
