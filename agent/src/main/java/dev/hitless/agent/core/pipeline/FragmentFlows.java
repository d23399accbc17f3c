package dev.hitless.agent.core.pipeline;

import static dev.hitless.agent.core.pipeline.TrackerFixtures.entry;
import static dev.hitless.agent.core.pipeline.TrackerFlags.LOOKED_UP;

import dev.hitless.openflow.flow.Field;
import dev.hitless.openflow.flow.Flow;
import dev.hitless.openflow.flow.FlowAction;
import dev.hitless.openflow.flow.FlowAction.SetField;
import dev.hitless.openflow.flow.FlowAction.Track;
import dev.hitless.openflow.flow.FlowMatch;
import dev.hitless.policy.Action;
import dev.hitless.policy.Rule;
import dev.hitless.policy.Slice;
import dev.hitless.policy.TenantNumber;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;

/**
 * Spares IP fragments some flaws of the store in which the user-space tracker holds them. It is
 * drained in full, and a fragment that is banned from it still passes if the rules allow it by
 * itself. See journal/bugs/tracker-loses-fragments.md.
 */
public final class FragmentFlows {
  // Above the tracker's other entries.
  static final int RETURNING = 65;
  private static final int BANNING_ALL = 67;
  private static final int TRYING = 68;
  private static final int TRACKING = 69;
  private static final int BANNING_THE_REST = 71;

  // No stage has such a number.
  private static final int NEEDS_TRACKER = 0x112;
  private static final int TO_DRAIN = 0x113;
  private static final int MAY_PASS_UNTRACKED = 0x114;

  /** In place of {@link TrackerFlows#ADMITTED}, the source of a copy that goes nowhere. */
  private static final long SPENT = 3L << 32;

  /** The first after the tenants'. Nothing is committed there. */
  private static final int DRAINING_ZONE = 62_768;

  private static final FlowMatch FRAGMENT =
      fragments(FlowMatch.ANY.with(Field.ETH_TYPE, Field.ETH_TYPE_IPV4));
  private static final FlowMatch ADMITTED = from(TrackerFlows.ADMITTED, 0);
  private static final FlowMatch DEPENDENT = FRAGMENT.with(Field.REG2, NEEDS_TRACKER);
  private static final FlowMatch INDEPENDENT = FRAGMENT.with(Field.REG2, MAY_PASS_UNTRACKED);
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
    if (slice.rulesAboutConnections().findAny().isEmpty()) {
      return true; // Only another of its tenant's versions tracks.
    }
    // No fragment is a related error.
    List<Action> actions =
        slice
            .rulesAboutConnections()
            .filter(rule -> !rule.looksErrorsUp())
            .map(Rule::action)
            .toList();
    return actions.stream().allMatch(Action.NextStage.class::isInstance)
        && actions.stream()
            .map(Action.NextStage.class::cast)
            .anyMatch(next -> next.reopens() && next.stage() == Action.NextStage.HIGHEST);
  }

  /** A tenant's own, in {@link EntryForm#PASSING_FRAGMENTS}. */
  static List<Flow> trying(TenantNumber tenant, boolean mayPassUntracked) {
    List<FlowAction> actions =
        List.of(
            new SetField(Field.REG2, mayPassUntracked ? MAY_PASS_UNTRACKED : NEEDS_TRACKER),
            new FlowAction.Resubmit(PipelineLayout.EGRESS));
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
    flows.add(tracking(DEPENDENT));
    flows.add(tracking(INDEPENDENT));
    List<Flow> banning =
        ipv6.withTwins(
            List.of(
                entry(BANNING_ALL, ADMITTED),
                entry(BANNING_THE_REST, DEPENDENT),
                entry(
                    BANNING_THE_REST,
                    INDEPENDENT,
                    new SetField(Field.REG2, 0),
                    NOT_TO_COMMIT,
                    new FlowAction.VisitUntagged(PipelineLayout.STAMPS)),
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

  private static Flow tracking(FlowMatch match) {
    var actions = new ArrayList<FlowAction>(List.of(new SetField(Field.REG2, 0)));
    actions.addAll(TrackerFixtures.LOOKING_UP.actions());
    return entry(TRACKING, match).withActions(actions);
  }

  /**
   * The tracker gives back 32 fragments at most, and the rest to its next caller. That must not be
   * a commit, whose copy ends there, so each fragment's copy is first looked up for no other end.
   */
  private static List<Flow> returning() {
    return List.of(
        entry(RETURNING, valid(from(TrackerFlows.ADMITTED, LOOKED_UP)))
            .withActions(
                Stream.concat(Stream.of(DRAIN), TrackerFixtures.ADMITTING_AGAIN.actions().stream())
                    .toList()),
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

  static FlowMatch fragments(FlowMatch match) {
    return match.with(Field.IP_FRAG, Field.FRAGMENT, Field.FRAGMENT);
  }
}
