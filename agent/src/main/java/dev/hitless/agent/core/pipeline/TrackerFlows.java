package dev.hitless.agent.core.pipeline;

import dev.hitless.openflow.flow.Field;
import dev.hitless.openflow.flow.Flow;
import dev.hitless.openflow.flow.FlowAction;
import dev.hitless.openflow.flow.FlowAction.CommitConnection;
import dev.hitless.openflow.flow.FlowAction.GotoTable;
import dev.hitless.openflow.flow.FlowAction.ResubmitCopy;
import dev.hitless.openflow.flow.FlowAction.SetField;
import dev.hitless.policy.Action;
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
 * journal/decisions/connection-tracking.md.
 */
public final class TrackerFlows {
  public static final int NO_ZONE = 0;

  /** Where a tenant's entries name its zone to the {@link TrackerFixtures}. */
  static final Field ZONE = Field.REG12;

  /** With the port, the source of a packet on its way through the tracker. */
  static final long ADMITTED = 1L << 32;

  // These mark the tracker's copies. No stage has such a number.
  static final int TO_COMMIT = 0x110;
  static final int TO_REOPEN = 0x111;

  private static final FlowAction REOPEN_ANY = new FlowAction.ReopenConnection();
  private static final FlowAction REOPEN = new ResubmitCopy(TO_REOPEN, PipelineLayout.EGRESS);
  private static final FlowAction COMMIT = new ResubmitCopy(TO_COMMIT, PipelineLayout.EGRESS);
  private static final FlowAction STAMP = new GotoTable(PipelineLayout.STAMPS);
  private static final FlowAction POP_VLAN = new FlowAction.PopVlan();

  private TrackerFlows() {}

  /** Passes on a tenant's entries, as they are in that placement's zone. */
  static Consumer<Flow> inZone(PlacedSlice placement, Consumer<Flow> flows) {
    if (placement.zone() == NO_ZONE) {
      return flows;
    }
    boolean hasIpv6 = placement.hasIpv6Rules();
    return flow -> {
      Flow tracking = tracking(flow, placement.zone(), placement.form());
      if (placement.dropsFragments() && zoneOf(tracking) != NO_ZONE) {
        tracking = withFragmentMask(tracking, Field.IP_FRAG.fullMask());
      }
      flows.accept(tracking);
      // Only an entry that names a version of IP can commit, or miss fragments.
      if (hasIpv6 && flow.table() == PipelineLayout.DELIVERY) {
        flows.accept(Ipv6Matches.twinOf(tracking));
      }
    };
  }

  /** Whether the entry is one of a placement that {@link PlacedSlice#dropsFragments}. */
  static boolean missesFragments(Flow flow) {
    return flow.match().has(Field.IP_FRAG) && zoneOf(flow) != NO_ZONE;
  }

  static boolean reopens(Flow rule) {
    return rule.actions().contains(REOPEN) || rule.actions().contains(REOPEN_ANY);
  }

  /** The first that has such an entry. */
  static EntryForm formOf(Flow flow) {
    if (FragmentFlows.isTrying(flow)) {
      return EntryForm.PASSING_FRAGMENTS;
    } else if (flow.table() == PipelineLayout.STAMPS
        && flow.actions().contains(TrackerFlags.setting(TrackerFlags.MAY_TELL))) {
      return EntryForm.NAMING_OPENERS;
    }
    return ActionValues.field(flow, ZONE, NO_ZONE) != NO_ZONE || flow.actions().contains(REOPEN)
        ? EntryForm.CURRENT
        : EntryForm.EARLIER;
  }

  private static Flow withFragmentMask(Flow flow, long mask) {
    return flow.withMatch(flow.match().with(Field.IP_FRAG, 0, mask));
  }

  private static Flow tracking(Flow flow, int zone, EntryForm form) {
    boolean isEarlier = form == EntryForm.EARLIER;
    if (flow.table() == PipelineLayout.DELIVERY) {
      return withStart(
          flow.withMatch(flow.match().with(Field.ETH_TYPE, Field.ETH_TYPE_IPV4)),
          0,
          isEarlier
              ? List.of(new CommitConnection(zone))
              : List.of(new SetField(ZONE, zone), COMMIT, TrackerFlags.becoming(0)));
    } else if (flow.table() == PipelineLayout.STAMPS && form.namesOpeners()) {
      return withStart(flow, 0, List.of(TrackerFlags.setting(TrackerFlags.MAY_TELL)));
    } else if (!isEarlier && flow.actions().contains(REOPEN_ANY)) {
      return withStart(flow, 1, List.of(REOPEN, TrackerFlags.setting(TrackerFlags.OPENER)));
    } else if (form == EntryForm.PASSING_FRAGMENTS && deliversCopies(flow)) {
      return withStart(flow, 0, List.of(FragmentFlows.NOT_TO_COMMIT));
    } else if (!flow.actions().contains(STAMP)) {
      return flow;
    }
    var actions = new ArrayList<>(flow.actions());
    actions.remove(STAMP);
    if (!isEarlier) {
      actions.remove(POP_VLAN);
    }
    actions.addAll(lookUp(flow, zone, form));
    return flow.withActions(actions);
  }

  /** Their originals are delivered on the same switch. */
  private static boolean deliversCopies(Flow flow) {
    return flow.match().value(Field.REG2) == Action.Output.COPY_STAGE
        && flow.actions().contains(new GotoTable(PipelineLayout.DELIVERY));
  }

  /** An entry of the attachment table as it would be without a zone. */
  static Flow untracked(Flow ingress) {
    int zone = zoneOf(ingress);
    EntryForm form = formOf(ingress);
    int kept = ingress.actions().size() - lookUp(ingress, zone, form).size();
    if (zone == NO_ZONE || kept < 1) {
      return ingress;
    }
    Flow whole = withFragmentMask(ingress, 0);
    var actions = new ArrayList<>(whole.actions().subList(0, kept));
    if (form != EntryForm.EARLIER && whole.match().value(Field.VLAN_VID) != 0) {
      actions.add(kept - 1, POP_VLAN);
    }
    actions.add(STAMP);
    Flow plain = whole.withActions(actions);
    return tracking(plain, zone, form).equals(whole) ? plain : ingress;
  }

  private static List<FlowAction> lookUp(Flow ingress, int zone, EntryForm form) {
    long port = ingress.match().value(Field.IN_PORT);
    return form == EntryForm.EARLIER
        ? List.of(
            new SetField(Field.ETH_SRC, port), new FlowAction.Track(zone, PipelineLayout.EGRESS))
        : List.of(
            new SetField(Field.ETH_SRC, ADMITTED | port),
            new SetField(ZONE, zone),
            new GotoTable(PipelineLayout.EGRESS));
  }

  private static Flow withStart(Flow flow, int replaced, List<FlowAction> start) {
    return flow.withActions(
        Stream.concat(start.stream(), flow.actions().stream().skip(replaced)).toList());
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
    return (int) ActionValues.field(flow, ZONE, NO_ZONE);
  }
}
