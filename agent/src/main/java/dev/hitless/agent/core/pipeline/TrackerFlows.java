package dev.hitless.agent.core.pipeline;

import dev.hitless.openflow.flow.Field;
import dev.hitless.openflow.flow.Flow;
import dev.hitless.openflow.flow.FlowAction;
import dev.hitless.openflow.flow.FlowAction.CommitConnection;
import dev.hitless.openflow.flow.FlowAction.GotoTable;
import dev.hitless.openflow.flow.FlowMatch;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * How a tenant's connections are tracked at an edge. A packet is looked up before it is stamped, so
 * rules judge a reply under one version like any other. A connection is remembered only when a rule
 * has let its packet leave or be delivered, which also settles who opened it.
 *
 * <p>Open vSwitch in user space gives held fragments back to whichever packet it tracks next. So
 * all that comes out of the tracker names its tenant and its port in its own bytes. See
 * journal/connection-tracking.md.
 */
public final class TrackerFlows {
  public static final int NO_ZONE = 0;

  // Above all else in their table.
  private static final int COMMITTING = 20;
  private static final int RETURNING = 21;

  private static final FlowMatch IPV4 = FlowMatch.ANY.with(Field.ETH_TYPE, Field.ETH_TYPE_IPV4);

  private static final List<Flow> FIXTURES =
      List.of(
          new Flow(
              PipelineLayout.EGRESS,
              RETURNING,
              0,
              IPV4.with(Field.METADATA, 0)
                  .with(Field.VLAN_VID, 0)
                  .with(Field.ETH_SRC, 0, Field.ETH_SRC.fullMask() & ~Field.IN_PORT.fullMask()),
              List.of(
                  new FlowAction.SetInPortFromSource(),
                  new FlowAction.Resubmit(PipelineLayout.STAMPS))),
          new Flow(
              PipelineLayout.EGRESS,
              COMMITTING,
              0,
              IPV4.with(Field.CT_STATE, Field.CT_NEW, Field.CT_NEW),
              List.of(
                  new CommitConnection(CommitConnection.SAME_ZONE),
                  new FlowAction.Resubmit(PipelineLayout.EGRESS))));

  private TrackerFlows() {}

  /** A switch has them only while some tenant there has a zone. */
  public static List<Flow> fixtures(boolean needed) {
    return needed ? FIXTURES : List.of();
  }

  public static List<Flow> addTo(List<Flow> others, boolean needed) {
    return Stream.concat(
            others.stream().filter(flow -> !FIXTURES.contains(flow)), fixtures(needed).stream())
        .toList();
  }

  /** Passes on a tenant's entries, as they are in that placement's zone. */
  static Consumer<Flow> inZone(PlacedSlice placement, Consumer<Flow> flows) {
    if (placement.zone() == NO_ZONE) {
      return flows;
    }
    return flow -> {
      Flow tracking = tracking(flow, placement.zone());
      flows.accept(
          placement.dropsFragments() && zoneOf(tracking) != NO_ZONE
              ? withFragmentMask(tracking, Field.IP_FRAG.fullMask())
              : tracking);
    };
  }

  /** Whether the entry is one of a placement that {@link PlacedSlice#dropsFragments}. */
  static boolean missesFragments(Flow flow) {
    return flow.match().has(Field.IP_FRAG) && zoneOf(flow) != NO_ZONE;
  }

  private static Flow withFragmentMask(Flow flow, long mask) {
    FlowMatch match = flow.match().with(Field.IP_FRAG, 0, mask);
    return new Flow(flow.table(), flow.priority(), flow.cookie(), match, flow.actions());
  }

  private static Flow tracking(Flow flow, int zone) {
    if (flow.table() == PipelineLayout.DELIVERY) {
      var actions = new ArrayList<>(flow.actions());
      actions.addFirst(new CommitConnection(zone));
      return new Flow(
          flow.table(),
          flow.priority(),
          flow.cookie(),
          flow.match().with(Field.ETH_TYPE, Field.ETH_TYPE_IPV4),
          actions);
    }
    return withEnding(flow, List.of(new GotoTable(PipelineLayout.STAMPS)), lookUp(flow, zone));
  }

  /** An entry of the attachment table as it would be without a zone. */
  static Flow untracked(Flow ingress) {
    return withEnding(
        missesFragments(ingress) ? withFragmentMask(ingress, 0) : ingress, lookUp(ingress, zoneOf(ingress)), List.of(new GotoTable(PipelineLayout.STAMPS)));
  }

  private static List<FlowAction> lookUp(Flow ingress, int zone) {
    return List.of(
        new FlowAction.SetField(Field.ETH_SRC, ingress.match().value(Field.IN_PORT)),
        new FlowAction.Track(zone, PipelineLayout.EGRESS));
  }

  private static Flow withEnding(Flow flow, List<FlowAction> old, List<FlowAction> fresh) {
    int kept = flow.actions().size() - old.size();
    return kept >= 0 && flow.actions().subList(kept, flow.actions().size()).equals(old)
        ? flow.withActions(
            Stream.concat(flow.actions().stream().limit(kept), fresh.stream()).toList())
        : flow;
  }

  /** The first that any of a tenant's entries names. */
  public static int zoneAmong(List<Flow> flows) {
    for (Flow flow : flows) {
      if (flow.table() != PipelineLayout.RULES && zoneOf(flow) != NO_ZONE) {
        return zoneOf(flow);
      }
    }
    return NO_ZONE;
  }

  private static int zoneOf(Flow flow) {
    for (FlowAction action : flow.actions()) {
      if (action instanceof FlowAction.Track track) {
        return track.zone();
      } else if (action instanceof CommitConnection commit) {
        return commit.zone();
      }
    }
    return NO_ZONE;
  }
}
