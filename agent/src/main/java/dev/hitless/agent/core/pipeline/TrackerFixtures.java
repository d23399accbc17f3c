package dev.hitless.agent.core.pipeline;

import static dev.hitless.agent.core.pipeline.TrackerFlags.ENTERED;
import static dev.hitless.agent.core.pipeline.TrackerFlags.LOOKED_UP;
import static dev.hitless.agent.core.pipeline.TrackerFlags.OPENER;
import static dev.hitless.openflow.flow.Field.CT_ESTABLISHED;
import static dev.hitless.openflow.flow.Field.CT_NEW;
import static dev.hitless.openflow.flow.Field.CT_RELATED;
import static dev.hitless.openflow.flow.Field.CT_REPLY;

import dev.hitless.openflow.flow.Field;
import dev.hitless.openflow.flow.Flow;
import dev.hitless.openflow.flow.FlowAction;
import dev.hitless.openflow.flow.FlowAction.CommitConnection;
import dev.hitless.openflow.flow.FlowAction.CommitCopy;
import dev.hitless.openflow.flow.FlowAction.CommitCopy.Turning;
import dev.hitless.openflow.flow.FlowAction.Resubmit;
import dev.hitless.openflow.flow.FlowMatch;
import dev.hitless.policy.Match;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * The entries of no tenant that work the connection tracker for the {@link TrackerFlows}.
 *
 * <p>A TCP connection is marked when its opener is known: by an allowed SYN, by the word of the
 * edge where it enters, or by a rule that reopens it. Only another SYN turns it round then. At
 * format level 9 an edge also guesses at others, which it doesn't mark. See
 * journal/bugs/connection-outlived-its-rule.md.
 */
public final class TrackerFixtures {
  // Above all that route or output.
  private static final int EARLIER_COMMITTING = 20;
  private static final int EARLIER_RETURNING = 21;
  private static final int DISBELIEVING = 22;
  private static final int LEAVING = 50;
  private static final int COMMITTING = 55;
  static final int ENTERING = 60;

  private static final FlowAction AGAIN = new Resubmit(PipelineLayout.EGRESS);
  private static final FlowMatch IP = FlowMatch.ANY.with(Field.ETH_TYPE, Field.ETH_TYPE_IPV4);

  /** No frame with a stamp is like this: it has a local source, or else a label. */
  private static final FlowMatch ADMITTED =
      unstamped(TrackerFlows.ADMITTED)
          .with(Field.ETH_DST, PipelineLayout.tag(0), Field.ETH_DST.fullMask() - Integer.MAX_VALUE);

  /** Only a switch that has all of {@link #current} has this one. */
  public static final Flow LOOKING_UP =
      entry(
          ENTERING,
          ADMITTED.with(TrackerFlags.FIELD, 0),
          TrackerFlags.becoming(LOOKED_UP),
          new FlowAction.Track(FlowAction.Track.NAMED_ZONE, PipelineLayout.EGRESS));

  static final Flow ADMITTING_AGAIN =
      entry(
          ENTERING,
          ADMITTED.with(TrackerFlags.FIELD, LOOKED_UP),
          TrackerFlags.becoming(LOOKED_UP | ENTERED),
          new FlowAction.SetInPortFromSource(),
          new FlowAction.StackDestination(true),
          new Resubmit(PipelineLayout.ATTACHMENTS));

  private static final FlowMatch SENT_ON =
      IP.with(TrackerFlags.FIELD, ENTERED, LOOKED_UP | ENTERED);

  /** Only a switch that makes no guesses has this one. */
  public static final Flow VOUCHED_FOR =
      entry(
          LEAVING + 4,
          tcp(inState(IP, 0, CT_REPLY))
              .with(TrackerFlags.FIELD, ENTERED | OPENER, LOOKED_UP | ENTERED | OPENER),
          TrackerFlags.clearing(ENTERED),
          AGAIN);

  /** It lies above the way by which fragments return from the tracker. */
  public static final Flow CLEARING_OPENINGS =
      entry(
          FragmentFlows.RETURNING + 1,
          opening(inState(ADMITTING_AGAIN.match(), CT_REPLY, 0)),
          new FlowAction.ClearState(),
          AGAIN);

  private TrackerFixtures() {}

  /**
   * Beside {@link #current} at level 9. They pass over a segment from a server's port to a
   * client's, and so await the client's.
   */
  public static List<Flow> guessing() {
    return List.of(pickingUp(true, true), pickingUp(true, false), pickingUp(false, false));
  }

  private static Flow pickingUp(boolean fromClientsPort, boolean toClientsPort) {
    int bit = Match.FIRST_PORT_OF_CLIENTS;
    return entry(
        LEAVING + 2,
        tcp(inState(SENT_ON, CT_NEW, 0))
            .with(Field.SRC_PORT, fromClientsPort ? bit : 0, bit)
            .with(Field.DST_PORT, toClientsPort ? bit : 0, bit),
        new CommitCopy(Turning.NEVER, false),
        TrackerFlags.clearing(ENTERED),
        AGAIN);
  }

  /**
   * Beside {@link #current} from level 10 on.
   *
   * @param followsStates whether the tracker must see both directions of a connection to keep it
   */
  public static List<Flow> refusingToGuess(boolean followsStates) {
    FlowMatch reopened =
        IP.with(Field.REG2, TrackerFlows.TO_REOPEN).with(TrackerFlags.FIELD, ENTERED, ENTERED);
    Flow unknown = entry(COMMITTING + 1, tcp(IP.with(Field.REG2, TrackerFlows.TO_COMMIT)));
    return List.of(
        VOUCHED_FOR,
        entry(
            COMMITTING + 3,
            tcp(inState(reopened, 0, CT_REPLY)).with(Field.CT_MARK, 0),
            new CommitCopy(Turning.AT_ONCE, true)),
        followsStates
            ? unknown.withActions(List.of(new CommitCopy(Turning.ONLY_LOOKUP, false)))
            : unknown);
  }

  /**
   * Beside those from level 13 on. An opening that the tracker takes for a reply is judged as a
   * request, and turns its connection round if it is allowed.
   *
   * @param turning how the tracker does that for a packet whose state has been cleared
   */
  public static List<Flow> takingOpeningsForRequests(Turning turning) {
    int anyState = CT_NEW | CT_ESTABLISHED | CT_RELATED | CT_REPLY | Field.CT_INVALID;
    FlowMatch cleared = opening(inState(SENT_ON, 0, anyState));
    var turn = new CommitCopy(turning, true);
    return List.of(
        CLEARING_OPENINGS,
        entry(COMMITTING + 4, cleared.with(Field.REG2, TrackerFlows.TO_COMMIT), turn),
        entry(COMMITTING + 4, cleared.with(Field.REG2, TrackerFlows.TO_REOPEN), turn),
        entry(
            LEAVING + 3,
            cleared,
            turn,
            TrackerFlags.setting(OPENER),
            TrackerFlags.clearing(ENTERED),
            AGAIN));
  }

  /**
   * Those of {@link EntryForm#EARLIER}.
   *
   * @param ignoresSctpPorts whether the tracker would take SCTP to any port for a reply
   */
  public static List<Flow> earlier(boolean ignoresSctpPorts) {
    return earlier(IP, ignoresSctpPorts, DISBELIEVING);
  }

  private static List<Flow> earlier(FlowMatch served, boolean ignoresSctpPorts, int highest) {
    var flows = new ArrayList<Flow>();
    flows.add(
        entry(
            EARLIER_RETURNING,
            unstamped(0).with(Field.VLAN_VID, 0),
            new FlowAction.SetInPortFromSource(),
            new Resubmit(PipelineLayout.STAMPS)));
    flows.add(
        entry(
            EARLIER_COMMITTING,
            inState(served, CT_NEW, 0),
            new CommitConnection(CommitConnection.SAME_ZONE),
            AGAIN));
    if (ignoresSctpPorts) {
      // It takes a packet just as that returns from the tracker, so no clone can undo it.
      FlowMatch sctp = IP.with(Field.IP_PROTO, Field.IP_PROTO_SCTP);
      flows.add(entry(highest, inState(sctp, CT_REPLY, 0), new FlowAction.ClearState(), AGAIN));
    }
    return flows;
  }

  /**
   * They serve all forms, and stay though no entry needs them, since a cached flow may.
   *
   * @param fromLink how the tracker turns a connection round for a packet that it hasn't seen
   * @param guesses whether they go with {@link #guessing}
   */
  public static List<Flow> current(boolean ignoresSctpPorts, Turning fromLink, boolean guesses) {
    return Stream.of(
            earlier(IP.with(TrackerFlows.ZONE, 0), ignoresSctpPorts, ENTERING + 1),
            entering(),
            leaving(),
            reopening(),
            delivering(fromLink, guesses ? COMMITTING : COMMITTING + 1),
            OpenerBit.WRITING)
        .flatMap(List::stream)
        .toList();
  }

  /** Whether the entry is in a place that only those take. */
  public static boolean isAt(Flow flow) {
    int priority = flow.priority();
    return flow.table() == PipelineLayout.EGRESS
        && ((priority >= EARLIER_COMMITTING && priority <= DISBELIEVING)
            || (priority >= LEAVING && priority <= ENTERING + 1)
            || OpenerBit.WRITING.contains(flow));
  }

  /**
   * Open vSwitch caches what comes before the tracker apart from what comes after. So the packet is
   * admitted again, by the version that stamps it. A fragment that was held meanwhile keeps its
   * tenant, whoever has its place now.
   */
  private static List<Flow> entering() {
    FlowMatch again = ADMITTED.with(TrackerFlags.FIELD, LOOKED_UP | ENTERED);
    var keepTenant = new FlowAction.StackDestination(false);
    var stamp = new Resubmit(PipelineLayout.STAMPS);
    return List.of(
        LOOKING_UP,
        ADMITTING_AGAIN,
        entry(
            ENTERING,
            again.with(Field.VLAN_VID, 0),
            keepTenant,
            TrackerFlags.becoming(ENTERED),
            stamp),
        entry(
            ENTERING,
            again.with(Field.VLAN_VID, Field.VLAN_PRESENT, Field.VLAN_PRESENT),
            new FlowAction.PopVlan(),
            keepTenant,
            TrackerFlags.becoming(ENTERED),
            stamp));
  }

  /** For what a rule has sent on from the switch where it entered. */
  private static List<Flow> leaving() {
    FlowMatch fresh = inState(SENT_ON, CT_NEW, 0);
    FlowMatch onward = inState(SENT_ON, CT_ESTABLISHED, CT_NEW | CT_REPLY | CT_RELATED);
    var commit = new CommitCopy(Turning.NEVER, false);
    FlowAction done = TrackerFlags.clearing(ENTERED);
    FlowAction known = TrackerFlags.setting(OPENER);
    FlowAction guessed = TrackerFlags.clearing(OPENER);
    return List.of(
        entry(LEAVING + 3, opening(fresh), new CommitCopy(Turning.NEVER, true), known, done, AGAIN),
        entry(LEAVING + 2, tcp(onward).with(Field.CT_MARK, 1), known, done, AGAIN),
        entry(LEAVING + 1, tcp(SENT_ON), guessed, done, AGAIN),
        entry(LEAVING, fresh, commit, known, done, AGAIN),
        entry(LEAVING, onward, known, done, AGAIN));
  }

  private static List<Flow> reopening() {
    FlowMatch copy = IP.with(Field.REG2, TrackerFlows.TO_REOPEN);
    FlowMatch entered = copy.with(TrackerFlags.FIELD, ENTERED, ENTERED);
    return List.of(
        entry(COMMITTING + 2, opening(entered), new CommitCopy(Turning.AT_ONCE, true)),
        entry(
            COMMITTING + 1, entered.with(Field.CT_MARK, 0), new CommitCopy(Turning.AT_ONCE, false)),
        entry(COMMITTING, copy));
  }

  /** All but the last lie above that priority. */
  private static List<Flow> delivering(Turning fromLink, int above) {
    FlowMatch copy = IP.with(Field.REG2, TrackerFlows.TO_COMMIT);
    FlowMatch told = copy.with(TrackerFlags.FIELD, OPENER, OPENER | ENTERED);
    return List.of(
        entry(above + 3, tcp(told), new CommitCopy(fromLink, true)),
        entry(above + 2, told, new CommitCopy(fromLink, false)),
        entry(above + 1, opening(copy), new CommitCopy(Turning.NEVER, true)),
        entry(COMMITTING, copy, new CommitCopy(Turning.NEVER, false)));
  }

  /** What has that and a port for its source, and has been through no rule. */
  static FlowMatch unstamped(long source) {
    return IP.with(Field.METADATA, 0)
        .with(Field.ETH_SRC, source, Field.ETH_SRC.fullMask() & ~Field.IN_PORT.fullMask());
  }

  static FlowMatch inState(FlowMatch match, int set, int clear) {
    return match.with(Field.CT_STATE, set, set | clear);
  }

  private static FlowMatch tcp(FlowMatch match) {
    return match.with(Field.IP_PROTO, Field.IP_PROTO_TCP);
  }

  private static FlowMatch opening(FlowMatch match) {
    return tcp(match).with(Field.TCP_OPENING, 1);
  }

  static Flow entry(int priority, FlowMatch match, FlowAction... actions) {
    return new Flow(PipelineLayout.EGRESS, priority, 0, match, List.of(actions));
  }
}
