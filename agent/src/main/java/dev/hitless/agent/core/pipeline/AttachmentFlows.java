package dev.hitless.agent.core.pipeline;

import dev.hitless.openflow.flow.Field;
import dev.hitless.openflow.flow.Flow;
import dev.hitless.openflow.flow.FlowAction;
import dev.hitless.openflow.flow.FlowAction.GotoTable;
import dev.hitless.openflow.flow.FlowAction.Output;
import dev.hitless.openflow.flow.FlowAction.PopVlan;
import dev.hitless.openflow.flow.FlowAction.SetField;
import dev.hitless.openflow.flow.FlowMatch;
import dev.hitless.policy.Addressing;
import dev.hitless.policy.Attachment;
import dev.hitless.policy.TenantNumber;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** An attachment as the entry that lets packets in and the entry that delivers them, and back. */
public final class AttachmentFlows {
  private AttachmentFlows() {}

  /** An entry that doesn't admit drops, and keeps the place for this tenant. */
  static Flow ingress(TenantNumber tenant, Attachment attachment, boolean admits) {
    var actions = new ArrayList<FlowAction>(3);
    if (admits) {
      if (attachment.vlan() != Attachment.UNTAGGED) {
        actions.add(new PopVlan());
      }
      actions.add(new SetField(Field.ETH_DST, PipelineLayout.tag(tenant.value())));
      actions.add(new GotoTable(PipelineLayout.STAMPS));
    }
    FlowMatch match = entering(attachment, Field.ETH_TYPE_IPV4);
    return new Flow(PipelineLayout.ATTACHMENTS, 1, PipelineLayout.cookie(tenant), match, actions);
  }

  /** Whether an entry of the attachment table is one that {@link #ingress} yields. */
  static boolean isPlainIngress(TenantNumber tenant, Flow flow) {
    return flow.equals(ingress(tenant, readIngress(flow), !flow.actions().isEmpty()));
  }

  /** The entries of an attachment that the stamped version has. */
  static List<Flow> admitting(TenantNumber tenant, Attachment attachment) {
    if (attachment.addressing().learnsMac()) {
      return MacLearningFlows.addTo(HostFlows.of(tenant, attachment), tenant, attachment);
    }
    return attachment.addressing().isEmpty()
        ? List.of(ingress(tenant, attachment, true))
        : HostFlows.of(tenant, attachment);
  }

  static FlowMatch entering(Attachment attachment, int ethType) {
    int vlan = attachment.vlan();
    return FlowMatch.ANY
        .with(Field.IN_PORT, attachment.port())
        .with(Field.VLAN_VID, vlan == Attachment.UNTAGGED ? 0 : PipelineLayout.vlanField(vlan))
        .with(Field.ETH_TYPE, ethType);
  }

  /**
   * The attachment whose place an entry of the attachment table takes, without an address.
   *
   * @throws InvalidPolicyException if it matches no port and VLAN
   */
  public static Attachment readIngress(Flow flow) {
    return placeMatchedBy(flow.match());
  }

  /** Whether such an entry names its tenant by a port and VLAN, and not by the tag. */
  public static boolean goesByPlace(int table, FlowMatch match) {
    return table == PipelineLayout.ATTACHMENTS
        || ArpLimit.isAt(table, match)
        || MacLearningFlows.takesDelivered(table, match);
  }

  /** As {@link #readIngress}. */
  public static Attachment placeMatchedBy(FlowMatch match) {
    return new Attachment(
        (int) match.value(Field.IN_PORT),
        match.has(Field.VLAN_VID) && match.value(Field.VLAN_VID) == 0
            ? Attachment.UNTAGGED
            : PipelineLayout.vlanIn(match.value(Field.VLAN_VID)),
        Attachment.NO_MAC);
  }

  static Flow delivery(TenantNumber tenant, Attachment attachment, int lacking) {
    FlowMatch match =
        PipelineLayout.packetsOf(tenant)
            .with(Field.VLAN_VID, PipelineLayout.vlanField(attachment.vlan()))
            .with(
                Field.METADATA,
                PipelineLayout.portMetadata(attachment.port()),
                PipelineLayout.PORT_MASK | PipelineLayout.generationMetadata(lacking));
    boolean addressed = attachment.mac() != Attachment.NO_MAC;
    var actions = new ArrayList<FlowAction>(6);
    if (!attachment.addressing().isEmpty()) {
      // Only the stamped version's addresses are in any match, and the next agent needs them all.
      actions.add(
          new FlowAction.Note(Arrays.stream(attachment.addressing().toWords()).boxed().toList()));
    }
    if (attachment.vlan() == Attachment.UNTAGGED) {
      actions.add(new PopVlan());
    }
    actions.add(new SetField(Field.ETH_SRC, PipelineLayout.GATEWAY_ADDRESS));
    actions.add(
        new SetField(
            Field.ETH_DST, addressed ? attachment.mac() : PipelineLayout.BROADCAST_ADDRESS));
    if (attachment.addressing().learnsMac()) {
      actions.addAll(MacLearningFlows.delivering(attachment));
    } else if (!attachment.isPeering()) {
      actions.add(new Output(attachment.port()));
    }
    actions.add(new GotoTable(PipelineLayout.EGRESS));
    // The priority tells a broadcast address that was asked for from one that stands for none.
    return new Flow(
        PipelineLayout.DELIVERY, addressed ? 2 : 1, PipelineLayout.cookie(tenant), match, actions);
  }

  static Attachment readDelivery(Flow flow) {
    return new Attachment(
        PipelineLayout.portIn(flow.match().value(Field.METADATA)),
        PipelineLayout.vlanIn(flow.match().value(Field.VLAN_VID)),
        flow.priority() == 1 ? Attachment.NO_MAC : ActionValues.field(flow, Field.ETH_DST, 0),
        Addressing.fromWords(ActionValues.note(flow)));
  }
}
