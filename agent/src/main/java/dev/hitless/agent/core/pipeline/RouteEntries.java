package dev.hitless.agent.core.pipeline;

import static dev.hitless.policy.RouteTable.KEYS_PER_LAYER;
import static dev.hitless.policy.RouteTable.LAYERS;

import dev.hitless.openflow.flow.Field;
import dev.hitless.openflow.flow.Flow;
import dev.hitless.openflow.flow.FlowAction;
import dev.hitless.openflow.flow.FlowAction.ChooseLive;
import dev.hitless.openflow.flow.FlowAction.Load;
import dev.hitless.openflow.flow.FlowAction.Resubmit;
import dev.hitless.openflow.flow.FlowMatch;
import dev.hitless.policy.RouteTable;
import dev.hitless.policy.RouteTable.Run;
import dev.hitless.policy.SwitchLabels;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.stream.IntStream;

/**
 * A {@link RouteTable} as fixtures, and back. A route only chooses a port, and has the table looked
 * up again, so no frame gets past the entry that closes a link.
 */
public final class RouteEntries {
  /** Above a link's own entry, and below the one that closes it. */
  private static final int ENTERING = 2;

  private static final int SAMPLING_ADDRESSES = 14;
  private static final int SAMPLING_PORTS = 15;
  private static final int FAILING_OVER = 16;
  private static final int WHOLE_LAYER = 17;
  private static final int BLOCK = 18;
  private static final int ARRIVING = 19;
  private static final int LAST_RESORT_AT = 48;
  private static final Resubmit AGAIN = new Resubmit(PipelineLayout.EGRESS);

  private final RouteTable routes;
  private final Set<Integer> open;
  private final Set<Integer> doubted;
  private final List<Flow> flows = new ArrayList<>();

  private RouteEntries(RouteTable routes, Set<Integer> open, Set<Integer> doubted) {
    this.routes = routes;
    this.open = open;
    this.doubted = doubted;
  }

  /**
   * @param closed the ports of the links that are closed at this end
   * @param doubted those to use only as a last resort, though the switch may find them working
   */
  public static List<Flow> of(
      RouteTable routes, SortedSet<Integer> links, Set<Integer> closed, Set<Integer> doubted) {
    var open = new HashSet<>(links);
    open.removeAll(closed);
    var entries = new RouteEntries(routes, open, doubted);
    if (!routes.isNone()) {
      entries.addArrival();
      FlowAction.SampleConnection.all().forEach(entries::addSampling);
      links.forEach(entries::addLink);
      IntStream.range(0, LAYERS).forEach(entries::addLayer);
    }
    return entries.flows;
  }

  private void addArrival() {
    var actions = new ArrayList<>(UnderlayTag.removing());
    actions.add(new FlowAction.SetInPort(0));
    actions.add(new Resubmit(PipelineLayout.VERSIONS));
    add(ARRIVING, boundFor(UnderlayTag.LOOK_UP, UnderlayTag.ofLabel(routes.label())), actions);
  }

  /**
   * Open vSwitch caches a flow for each value of the bits that a choice looks at. All fragments of
   * a packet must go one way.
   */
  private void addSampling(FlowAction.SampleConnection sample) {
    FlowMatch ip =
        FlowMatch.ANY.with(
            Field.ETH_TYPE, sample.isIpv6() ? Field.ETH_TYPE_IPV6 : Field.ETH_TYPE_IPV4);
    boolean hasPorts = sample.ipProto() != 0;
    add(
        hasPorts ? SAMPLING_PORTS : SAMPLING_ADDRESSES,
        boundFor(
            ChooseLive.SAMPLING_PORT,
            hasPorts ? ip.with(Field.IP_PROTO, sample.ipProto()).with(Field.IP_FRAG, 0) : ip),
        List.of(sample));
  }

  private void addLink(int port) {
    List<FlowAction> entering =
        List.of(
            new FlowAction.DecrementTtl(),
            new FlowAction.WriteMetadata(
                PipelineLayout.portMetadata(UnderlayTag.LOOK_UP), PipelineLayout.PORT_MASK),
            new FlowAction.GotoTable(PipelineLayout.EGRESS));
    for (FlowMatch carried : UnderlayTag.carried()) {
      FlowMatch match = carried.with(Field.IN_PORT, port).with(Field.ETH_TYPE, Field.ETH_TYPE_IPV4);
      flows.add(new Flow(PipelineLayout.PORTS, ENTERING, 0, match, entering));
    }
    // A switch that stalls finds all its BFD sessions down, and must not drop for that.
    long exhausted =
        (long) port << LAST_RESORT_AT | PipelineLayout.portMetadata(ChooseLive.NO_PORT);
    add(
        FAILING_OVER,
        FlowMatch.ANY.with(Field.METADATA, exhausted, -1L << ChooseLive.OFFSET),
        List.of(sendingTo(port), AGAIN));
  }

  /** The ports with the most blocks get one entry for the whole layer, below the others. */
  private void addLayer(int layer) {
    FlowMatch whole = UnderlayTag.of(layer, 0, 0);
    if (layer + 1 < LAYERS) {
      add(
          FAILING_OVER,
          boundFor(ChooseLive.NO_PORT, whole),
          List.of(UnderlayTag.entering(layer + 1), sendingTo(UnderlayTag.LOOK_UP), AGAIN));
    }
    Map<List<Integer>, List<FlowMatch>> blocks = blocksOf(layer);
    List<Integer> commonest =
        Collections.max(blocks.entrySet(), Comparator.comparingInt(each -> each.getValue().size()))
            .getKey();
    blocks.put(commonest, List.of(whole));
    blocks.forEach(
        (ports, matches) -> {
          List<FlowAction> actions = choosing(ports, layer);
          int priority = ports.equals(commonest) ? WHOLE_LAYER : BLOCK;
          matches.forEach(match -> add(priority, boundFor(UnderlayTag.LOOK_UP, match), actions));
        });
  }

  /** By their ports. Labels that have no route must be dropped, or they could go round. */
  private Map<List<Integer>, List<FlowMatch>> blocksOf(int layer) {
    var whole = new ArrayList<Run>();
    int next = layer * KEYS_PER_LAYER;
    for (Run run : routes.runs()) {
      int first = Math.max(next, run.first());
      int last = Math.min(run.last(), (layer + 1) * KEYS_PER_LAYER - 1);
      if (first <= last) {
        addGap(next, first, whole);
        whole.add(new Run(first, last, run.ports()));
        next = last + 1;
      }
    }
    addGap(next, (layer + 1) * KEYS_PER_LAYER, whole);
    var blocks = new LinkedHashMap<List<Integer>, List<FlowMatch>>();
    for (Run run : whole) {
      List<FlowMatch> matches = blocks.computeIfAbsent(run.ports(), _ -> new ArrayList<>());
      for (int key = run.first(); key <= run.last(); ) {
        int size = Integer.lowestOneBit(key | Integer.highestOneBit(run.last() - key + 1));
        matches.add(UnderlayTag.of(layer, key, -size));
        key += size;
      }
    }
    return blocks;
  }

  private static void addGap(int from, int until, List<Run> runs) {
    if (from < until) {
      runs.add(new Run(from, until - 1, List.of()));
    }
  }

  /** A note keeps the ports that are left out, for the next agent. */
  private List<FlowAction> choosing(List<Integer> ports, int layer) {
    if (ports.isEmpty()) {
      return List.of();
    }
    List<Integer> usable = ports.stream().filter(open::contains).toList();
    List<Integer> sound = usable.stream().filter(port -> !doubted.contains(port)).toList();
    var actions = new ArrayList<FlowAction>();
    if (!sound.equals(ports)) {
      actions.add(new FlowAction.Note(ports.stream().map(Long::valueOf).toList()));
    }
    if (layer + 1 == LAYERS && !usable.isEmpty()) {
      actions.add(
          new Load(
              Field.METADATA,
              LAST_RESORT_AT,
              ChooseLive.BITS,
              (sound.isEmpty() ? usable : sound).getFirst()));
    }
    actions.add(
        sound.isEmpty()
            ? sendingTo(ChooseLive.NO_PORT)
            : new ChooseLive(sound, routes.label(), sound.size() > 1));
    actions.add(AGAIN);
    return List.copyOf(actions);
  }

  private static Load sendingTo(int port) {
    return new Load(Field.METADATA, ChooseLive.OFFSET, ChooseLive.BITS, port);
  }

  private static FlowMatch boundFor(int port, FlowMatch match) {
    return match.with(Field.METADATA, PipelineLayout.portMetadata(port), PipelineLayout.PORT_MASK);
  }

  private void add(int priority, FlowMatch match, List<FlowAction> actions) {
    flows.add(new Flow(PipelineLayout.EGRESS, priority, 0, match, actions));
  }

  /** Whether the entry is in a place that only these take. */
  public static boolean isAt(Flow flow) {
    return flow.table() == PipelineLayout.PORTS
        ? flow.priority() == ENTERING
            && flow.match().has(Field.IN_PORT)
            && flow.match().has(Field.ETH_SRC)
        : flow.table() == PipelineLayout.EGRESS
            && flow.priority() >= SAMPLING_ADDRESSES
            && flow.priority() <= ARRIVING;
  }

  /** The routes nearest to those fixtures. If they were damaged, the digest shows it. */
  public static RouteTable read(List<Flow> fixtures) {
    int label = SwitchLabels.UNLABELLED;
    var runs = new ArrayList<Run>();
    for (Flow flow :
        fixtures.stream()
            .filter(RouteEntries::isAt)
            .sorted(Comparator.comparingInt(Flow::priority))
            .toList()) {
      int matched = UnderlayTag.labelIn(flow.match().value(Field.ETH_DST));
      if (flow.priority() == ARRIVING) {
        label = matched;
      } else if (flow.priority() >= WHOLE_LAYER) {
        int first = UnderlayTag.layerMatchedBy(flow.match()) * KEYS_PER_LAYER + matched;
        int free = KEYS_PER_LAYER - 1 - UnderlayTag.labelIn(flow.match().mask(Field.ETH_DST));
        runs.add(new Run(first, first | free, portsOf(flow)));
      }
    }
    return label == SwitchLabels.UNLABELLED ? RouteTable.NONE : RouteTable.NONE.with(label, runs);
  }

  /** The ports that those fixtures' routes have, and don't choose. */
  public static Set<Integer> avoidedAmong(List<Flow> fixtures) {
    var avoided = new HashSet<Integer>();
    var chosen = new HashSet<Integer>();
    for (Flow flow : fixtures.stream().filter(RouteEntries::isAt).toList()) {
      avoided.addAll(portsOf(flow));
      for (FlowAction action : flow.actions()) {
        if (action instanceof ChooseLive(List<Integer> ports, _, _)) {
          chosen.addAll(ports);
        }
      }
    }
    avoided.removeAll(chosen);
    return avoided;
  }

  private static List<Integer> portsOf(Flow flow) {
    for (FlowAction action : flow.actions()) {
      if (action instanceof FlowAction.Note(List<Long> ports)) {
        return ports.stream().limit(RouteTable.MAX_PORTS).map(Long::intValue).toList();
      } else if (action instanceof ChooseLive(List<Integer> ports, _, _)) {
        return ports.stream().limit(RouteTable.MAX_PORTS).toList();
      }
    }
    return List.of();
  }
}
