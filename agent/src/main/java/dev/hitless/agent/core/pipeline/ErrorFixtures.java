package dev.hitless.agent.core.pipeline;

import static dev.hitless.agent.core.pipeline.TrackerFixtures.ADMITTING_AGAIN;
import static dev.hitless.agent.core.pipeline.TrackerFixtures.entry;
import static dev.hitless.agent.core.pipeline.TrackerFixtures.inState;
import static dev.hitless.agent.core.pipeline.TrackerFlags.ENTERED;
import static dev.hitless.agent.core.pipeline.TrackerFlags.LOOKED_UP;
import static dev.hitless.openflow.flow.Field.CT_RELATED;
import static dev.hitless.openflow.flow.Field.CT_REPLY;

import dev.hitless.openflow.flow.Field;
import dev.hitless.openflow.flow.Flow;
import dev.hitless.openflow.flow.FlowAction;
import dev.hitless.openflow.flow.FlowMatch;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * How Open vSwitch admits an ICMP error that its tracker has related to a connection.
 *
 * <p>The tracker believes whatever an error quotes. So the error first visits the attachments with
 * that connection's end for its source, and stays related only if one admits it so. See
 * journal/bugs/icmp-error-outlives-its-rule.md.
 */
public final class ErrorFixtures {
  // No stage has such a number.
  private static final int IN_DOUBT = 0x115;
  private static final int OWNED = 0x116;

  private static final int PRIORITY = TrackerFixtures.ENTERING + 1;
  private static final FlowAction AGAIN = new FlowAction.Resubmit(PipelineLayout.EGRESS);
  private static final FlowMatch RELATED = inState(ADMITTING_AGAIN.match(), CT_RELATED, 0);

  private static final FlowMatch VISITOR =
      FlowMatch.ANY.with(Field.REG2, IN_DOUBT).with(TrackerFlags.FIELD, LOOKED_UP | ENTERED);

  /** Ends the visit at an attachment whose tenant has just ceased to be tracked. */
  public static final Flow ENDING_VISITS =
      new Flow(PipelineLayout.STAMPS, 51, 0, VISITOR, List.of());

  private ErrorFixtures() {}

  /** At format levels 10 and 11. */
  public static List<Flow> believing(Ipv6Fixtures ipv6) {
    return ipv6.withTwins(List.of(admitting(RELATED, new FlowAction.NoteConnection())));
  }

  /** From level 12 on. */
  public static List<Flow> checking(Ipv6Fixtures ipv6) {
    var flows = new ArrayList<Flow>();
    for (boolean isReply : List.of(false, true)) {
      flows.add(visiting(false, isReply));
      if (ipv6 != Ipv6Fixtures.NONE) {
        flows.add(Ipv6Matches.twinOf(visiting(true, isReply)));
      }
    }
    flows.add(entry(PRIORITY, VISITOR, marking(OWNED)));
    flows.add(ENDING_VISITS);
    flows.addAll(
        ipv6.withTwins(
            List.of(
                admitting(
                    inState(returned(OWNED), CT_RELATED, 0),
                    marking(0),
                    new FlowAction.NoteConnection()),
                admitting(returned(IN_DOUBT), marking(0), new FlowAction.ClearState()),
                // No honest error is long enough for fragments, which have their own way back.
                entry(
                    FragmentFlows.RETURNING + 1,
                    FragmentFlows.fragments(RELATED),
                    new FlowAction.ClearState(),
                    AGAIN))));
    return flows;
  }

  private static Flow visiting(boolean isIpv6, boolean isReply) {
    return entry(
        PRIORITY,
        inState(RELATED, isReply ? CT_RELATED | CT_REPLY : CT_RELATED, isReply ? 0 : CT_REPLY)
            .with(Field.REG2, 0),
        marking(IN_DOUBT),
        TrackerFlags.setting(ENTERED),
        new FlowAction.SetInPortFromSource(),
        new FlowAction.StackDestination(true),
        new FlowAction.VisitAsConnectionEnd(PipelineLayout.ATTACHMENTS, isIpv6, isReply),
        new FlowAction.StackDestination(false),
        TrackerFlags.clearing(ENTERED),
        AGAIN);
  }

  private static FlowMatch returned(int mark) {
    return FlowMatch.ANY
        .with(Field.ETH_TYPE, Field.ETH_TYPE_IPV4)
        .with(Field.REG2, mark)
        .with(TrackerFlags.FIELD, LOOKED_UP);
  }

  private static FlowAction marking(int mark) {
    return new FlowAction.SetField(Field.REG2, mark);
  }

  private static Flow admitting(FlowMatch match, FlowAction... first) {
    return entry(PRIORITY, match)
        .withActions(Stream.concat(Stream.of(first), ADMITTING_AGAIN.actions().stream()).toList());
  }
}
