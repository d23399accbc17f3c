package dev.hitless.agent.core;

import com.google.protobuf.ByteString;
import dev.hitless.agent.core.pipeline.BaseFlows;
import dev.hitless.agent.core.pipeline.Ipv6Fixtures;
import dev.hitless.agent.core.pipeline.LinkEntries;
import dev.hitless.agent.core.pipeline.RouteEntries;
import dev.hitless.openflow.flow.Flow;
import dev.hitless.policy.InvalidPolicyException;
import dev.hitless.policy.LiveSlice;
import dev.hitless.policy.RouteTable;
import dev.hitless.protocol.LinkFaults;
import dev.hitless.protocol.RouteOrders;
import dev.hitless.wire.agent.Cabling;
import dev.hitless.wire.agent.Report;
import dev.hitless.wire.agent.Routed;
import dev.hitless.wire.agent.SetRoutes;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * The switch's part of the underlay. It is made of fixtures, so it is read back, watched and mended
 * as they are.
 */
final class InstalledRoutes {
  private final Outbox outbox;
  private final CablingChecks cablingChecks;
  private final DirtyPartitions dirty;
  private RouteTable table = RouteTable.NONE;

  /** A switch that came blank gets its routes in several orders. */
  private boolean isComplete;

  private Set<Integer> unanswering = Set.of();

  /** As the entries were last made. */
  private Set<Integer> doubted = Set.of();

  private Optional<Cabling> seen = Optional.empty();
  private Effect.RunBfd watched = new Effect.RunBfd(Set.of(), false, Set.of(), false, false);
  private boolean lacksBfdEntries;

  InstalledRoutes(Outbox outbox, CablingChecks cablingChecks, DirtyPartitions dirty) {
    this.dirty = dirty;
    this.outbox = outbox;
    this.cablingChecks = cablingChecks;
  }

  RouteTable table() {
    return table;
  }

  /** Goes on from where those fixtures' author was. */
  void recall(List<Flow> fixtures) {
    table = RouteEntries.read(fixtures);
    isComplete = !table.isNone();
    cablingChecks.bfd().setHasRoutes(isComplete);
    doubted = RouteEntries.avoidedAmong(fixtures);
    cablingChecks.returning().await(doubted);
  }

  void set(RouteTable next) {
    table = next;
  }

  /** Empty if that changes nothing, or makes no sense. */
  Optional<RouteTable> after(SetRoutes order) {
    try {
      return Optional.of(RouteOrders.apply(order, table)).filter(next -> !next.equals(table));
    } catch (InvalidPolicyException _) {
      return Optional.empty();
    }
  }

  /** For an order that changes nothing any more. */
  Report.Builder answer(SetRoutes order) {
    if (!RouteOrders.apply(order, table).equals(table)) {
      throw new InvalidPolicyException("routes before a survey");
    }
    if (!isComplete && !order.getMoreFollow()) {
      isComplete = true;
      cablingChecks.bfd().onRouted();
      lacksBfdEntries = cablingChecks.bfd().turns();
      cablingChecks.returning().answerUnasked(cablingChecks.ports());
    }
    return Report.newBuilder()
        .setRouted(
            Routed.newBuilder()
                .setDigest(table.digest())
                .setAwaitsMore(cablingChecks.bfd().awaitsRoutes()));
  }

  /** Those fixtures, whose links' entries must be up to date, with the routes as they should be. */
  List<Flow> addTo(List<Flow> fixtures, Ipv6Fixtures ipv6) {
    var all = new ArrayList<>(fixtures);
    all.removeIf(RouteEntries::isAt);
    if (!table.isNone()) {
      var ports = new TreeSet<>(BaseFlows.linkPortsAmong(all));

      all.addAll(
          ipv6.withTwins(
              RouteEntries.of(table, ports, LinkEntries.wrongAmong(all).keySet(), doubted)));
    }
    return all;
  }

  /** Follows the links, and returns whether the caller must write the fixtures anew. */
  boolean takeStale() {
    if (lacksBfdEntries) {
      lacksBfdEntries = false;
      return true;
    }
    watchLinks();
    if (table.isNone()) {
      return false;
    }
    if (!seen.equals(cablingChecks.told())) {
      seen = cablingChecks.told();
      Cabling now = seen.orElse(Cabling.getDefaultInstance());
      cablingChecks.returning().follow(LinkFaults.in(now).keySet());
      unanswering = LinkFaults.in(now.toBuilder().clearBfdDown().clearNoCarrier().build()).keySet();
    }
    cablingChecks
        .returning()
        .speak(port -> isComplete && !dirty.exists() && cablingChecks.isOpen(port));
    Set<Integer> before = doubted;
    doubted = new HashSet<>(unanswering);
    doubted.addAll(cablingChecks.returning().avoidedAmong(cablingChecks.ports()));
    return !doubted.equals(before);
  }

  private void watchLinks() {
    Set<Integer> ports = cablingChecks.ports();
    Set<Integer> turned = cablingChecks.bfd().turnedAmong(ports);
    boolean direct = cablingChecks.bfd().isOff();
    boolean readdresses = cablingChecks.bfd().readdresses();
    // This runs after every event, and a record's own equals is slow with an agent's compiler.
    if (!watched.links().equals(ports)
        || watched.hasRoutes() == table.isNone()
        || !watched.turned().equals(turned)
        || watched.direct() != direct
        || watched.readdresses() != readdresses) {
      watched =
          new Effect.RunBfd(ports, !table.isNone(), new TreeSet<>(turned), direct, readdresses);
      outbox.emit(watched);
    }
    if (!dirty.exists() && cablingChecks.passesFrames()) {
      cablingChecks.bfd().speak(ports);
    }
  }

  /**
   * Whether the next slice begins to send towards a switch that has no route. A switch gets a route
   * only once all after it on the way have theirs.
   */
  boolean lacksRouteFor(LiveSlice held, LiveSlice next, List<Integer> cutLabels) {
    if (next.isAbsent()
        || (!held.isAbsent()
            && held.rows().getLast().slice().equals(next.rows().getLast().slice()))) {
      return false;
    }
    BitSet labels = next.rows().getLast().slice().labels();
    return !labels.isEmpty()
        && labels.stream()
            .filter(label -> table.portsOf(label).isEmpty() && !cutLabels.contains(label))
            .anyMatch(
                label -> held.rows().stream().noneMatch(row -> row.slice().labels().get(label)));
  }

  Map<Integer, ByteString> targetsByPort() {
    var labels = new TreeMap<Integer, BitSet>();
    for (RouteTable.Run run : table.runs()) {
      if (run.last() < RouteTable.KEYS_PER_LAYER && !run.ports().isEmpty()) {
        for (int label = run.first(); label <= run.last(); label++) {
          for (int port : portsInUseFor(label)) {
            labels.computeIfAbsent(port, _ -> new BitSet()).set(label);
          }
        }
      }
    }
    var packed = new TreeMap<Integer, ByteString>();
    labels.forEach((port, bits) -> packed.put(port, ByteString.copyFrom(bits.toByteArray())));
    return packed;
  }

  /** With a detour's, if all those before it are avoided. */
  private List<Integer> portsInUseFor(int label) {
    var ports = new ArrayList<Integer>();
    for (int layer = 0; layer < RouteTable.LAYERS && doubted.containsAll(ports); layer++) {
      ports.addAll(table.portsOf(layer * RouteTable.KEYS_PER_LAYER + label));
    }
    return ports;
  }

  Optional<SetRoutes> over(List<Integer> ports) {
    return ports.isEmpty() || table.isNone()
        ? Optional.empty()
        : Optional.of(RouteOrders.over(ports, table));
  }
}
