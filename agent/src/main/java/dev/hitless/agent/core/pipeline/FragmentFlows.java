package dev.hitless.agent.core.pipeline;

import static dev.hitless.agent.core.pipeline.TrackerFixtures.entry;
import static dev.hitless.agent.core.pipeline.TrackerFlags.LOOKED_UP;

import dev.hitless.openflow.flow.Field;
import dev.hitless.openflow.flow.Flow;
import dev.hitless.openflow.flow.FlowAction;
import dev.hitless.openflow.flow.FlowAction.CommitConnection;
import dev.hitless.openflow.flow.FlowAction.Load;
import dev.hitless.openflow.flow.FlowAction.SetField;
import dev.hitless.openflow.flow.FlowAction.Track;
import dev.hitless.openflow.flow.FlowMatch;
import dev.hitless.policy.Action;
import dev.hitless.policy.Rule;
import dev.hitless.policy.Slice;
import dev.hitless.policy.TenantNumber;
import java.util.ArrayList;
import java.util.Collection;
import java.util.EnumSet;
import java.util.List;
import java.util.stream.Stream;

/**
 * Spares IP fragments the flaws of the store in which the user-space tracker holds them. One that
 * the rules allow by itself is sent on at once, and the tracker gets it only afterwards, since the
 * rest of its datagram may need it. See journal/tracker-loses-fragments.md.
 */
public final class FragmentFlows {
  // Above the tracker's other entries.
  private static final int RETURNING = 65;
  private static final int BANNING_ALL = 67;
  private static final int TRYING = 68;
  private static final int TRACKING = 69;
  private static final int BANNING_THE_REST = 71;

  // No stage has such a number.
  private static final int TRIED = 0x112;
  private static final int TO_DRAIN = 0x113;

  // Beside TrackerFlows.ADMITTED, the sources of fragments that the tracker holds.
  private static final long SENT = 2L << 32;
  private static final long SPENT = 3L << 32;

  /** The first after the tenants'. Nothing is committed there. */
  private static final int DRAINING_ZONE = 62_768;

  private static final FlowMatch FRAGMENT =
      fragments(FlowMatch.ANY.with(Field.ETH_TYPE, Field.ETH_TYPE_IPV4));
  private static final FlowMatch ADMITTED = from(TrackerFlows.ADMITTED, 0);
  private static final FlowMatch AFTER_TRY = FRAGMENT.with(Field.REG2, TRIED);
  private static final FlowMatch DELIVERED = FRAGMENT.with(Field.REG2, TrackerFlows.TO_COMMIT);
  private static final FlowAction DRAIN =
      new FlowAction.ResubmitCopy(TO_DRAIN, PipelineLayout.EGRESS);

  /**
   * For a fragment that the tracker gets in another way. A second copy of a datagram's last would
   * stay in the store.
   */
  static final FlowAction NOT_TO_COMMIT = TrackerFlags.setting(LOOKED_UP);

  private FragmentFlows() {}

  /**
   * Whether what the slice allows without the tracker goes the same way with it. That is known only
   * of rules as a network file yields them: they turn connections, and leave every verdict to a
   * later stage.
   */
  static boolean mayPassUntracked(Slice slice) {
    List<Action> actions = slice.rulesAboutConnections().map(Rule::action).toList();
    if (actions.isEmpty()) {
      return true; // Only another of its tenant's versions tracks.
    }
    return actions.stream().allMatch(Action.NextStage.class::isInstance)
        && actions.stream()
            .map(Action.NextStage.class::cast)
            .anyMatch(next -> next.reopens() && next.stage() == Action.NextStage.HIGHEST);
  }

  /** A tenant's own, in {@link EntryForm#PASSING_FRAGMENTS}. */
  static List<Flow> trying(TenantNumber tenant, boolean mayPassUntracked) {
    var actions = new ArrayList<FlowAction>();
    if (mayPassUntracked) {
      actions.add(NOT_TO_COMMIT);
      actions.add(new FlowAction.VisitUntagged(PipelineLayout.STAMPS));
    }
    actions.add(new SetField(Field.REG2, TRIED));
    actions.add(new FlowAction.Resubmit(PipelineLayout.EGRESS));
    FlowMatch match = ADMITTED.with(Field.ETH_DST, PipelineLayout.tag(tenant.value()));
    var flow =
        new Flow(PipelineLayout.EGRESS, TRYING, PipelineLayout.cookie(tenant), match, actions);
    return List.of(flow, Ipv6Matches.twinOf(flow));
  }

  static boolean isTrying(Flow flow) {
    return flow.table() == PipelineLayout.EGRESS && flow.priority() == TRYING;
  }

  /** The fixtures, which keep the banned fragments out of the store. */
  public static List<Flow> fixtures(Collection<FragmentBan> bans, Ipv6Fixtures ipv6) {
    var flows = new ArrayList<>(returning());
    flows.add(entry(TRACKING, DELIVERED.with(TrackerFlags.FIELD, LOOKED_UP, LOOKED_UP)));
    flows.add(tracking(TRACKING, AFTER_TRY, new SetField(Field.ETH_SRC, SENT)));
    flows.add(tracking(TRACKING + 1, AFTER_TRY.with(Field.METADATA, 0, PipelineLayout.PORT_MASK)));
    List<Flow> banning =
        ipv6.withTwins(
            List.of(
                entry(BANNING_ALL, ADMITTED),
                entry(BANNING_THE_REST, AFTER_TRY),
                entry(BANNING_THE_REST, DELIVERED)));
    return Stream.concat(
            ipv6.withTwins(flows).stream(), bans.stream().flatMap(ban -> ban.narrow(banning)))
        .toList();
  }

  /** Whether the entry is in a place that only those take. */
  public static boolean isAt(Flow flow) {
    return flow.table() == PipelineLayout.EGRESS
        && flow.priority() >= RETURNING
        && flow.priority() <= BANNING_THE_REST;
  }

  public static List<FragmentBan> bannedBy(List<Flow> fixtures) {
    return fixtures.stream()
        .filter(flow -> isAt(flow) && flow.priority() == BANNING_ALL)
        .map(FragmentBan::of)
        .toList();
  }

  /** What comes back gets the registers of this fragment, so no trace of its rules may stay. */
  private static Flow tracking(int priority, FlowMatch match, FlowAction... first) {
    var actions = new ArrayList<>(List.of(first));
    actions.add(new Load(Field.METADATA, 0, Integer.SIZE, 0));
    actions.add(new Load(Field.METADATA, Integer.SIZE, Integer.SIZE, 0));
    EnumSet.range(Field.REG2, Field.REG10).forEach(each -> actions.add(new SetField(each, 0)));
    actions.addAll(TrackerFixtures.LOOKING_UP.actions());
    return entry(priority, match).withActions(actions);
  }

  /**
   * The tracker gives back 32 fragments at most, and the rest to its next caller. That must not be
   * a commit, whose copy ends there, so each fragment's copy is first looked up for no other end.
   */
  private static List<Flow> returning() {
    FlowMatch sent = valid(from(SENT, LOOKED_UP));
    return List.of(
        entry(RETURNING, valid(from(TrackerFlows.ADMITTED, LOOKED_UP)))
            .withActions(
                Stream.concat(Stream.of(DRAIN), TrackerFixtures.ADMITTING_AGAIN.actions().stream())
                    .toList()),
        entry(RETURNING, sent, DRAIN),
        entry(
            RETURNING + 1,
            sent.with(Field.CT_STATE, Field.CT_NEW, Field.CT_NEW),
            DRAIN,
            new SetField(Field.ETH_SRC, SPENT),
            new CommitConnection(CommitConnection.SAME_ZONE)),
        entry(
            TRACKING,
            FRAGMENT.with(Field.REG2, TO_DRAIN),
            new SetField(Field.ETH_SRC, SPENT),
            new SetField(Field.REG2, 0),
            new FlowAction.TrackCopy(new Track(DRAINING_ZONE, PipelineLayout.EGRESS))));
  }

  private static FlowMatch from(long source, int flags) {
    return fragments(TrackerFixtures.unstamped(source)).with(TrackerFlags.FIELD, flags);
  }

  private static FlowMatch valid(FlowMatch match) {
    return match.with(Field.CT_STATE, 0, Field.CT_INVALID);
  }

  private static FlowMatch fragments(FlowMatch match) {
    return match.with(Field.IP_FRAG, Field.FRAGMENT, Field.FRAGMENT);
  }
}
