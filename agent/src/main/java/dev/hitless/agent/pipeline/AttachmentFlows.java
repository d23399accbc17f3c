package dev.hitless.agent.pipeline;

import dev.hitless.openflow.flow.Action;
import dev.hitless.openflow.flow.Action.GotoTable;
import dev.hitless.openflow.flow.Action.Output;
import dev.hitless.openflow.flow.Action.PopVlan;
import dev.hitless.openflow.flow.Action.SetField;
import dev.hitless.openflow.flow.Field;
import dev.hitless.openflow.flow.Flow;
import dev.hitless.openflow.flow.Match;
import dev.hitless.policy.Attachment;
import dev.hitless.policy.TenantNumber;
import java.util.List;

/** An attachment as the entry that lets packets in and the entry that delivers them, and back. */
public final class AttachmentFlows {
  private AttachmentFlows() {}

  /** An entry that doesn't admit drops, and keeps the place for this tenant. */
  static Flow ingress(TenantNumber tenant, Attachment attachment, boolean admits) {
    Match match =
        Match.ANY
            .with(Field.IN_PORT, attachment.port())
            .with(Field.VLAN_VID, Layout.vlanField(attachment.vlan()))
            .with(Field.ETH_TYPE, Field.ETH_TYPE_IPV4);
    List<Action> actions =
        admits
            ? List.of(
                new PopVlan(),
                new SetField(Field.ETH_DST, Layout.tag(tenant.value())),
                new GotoTable(Layout.STAMPS))
            : List.of();
    return new Flow(Layout.ATTACHMENTS, 1, Layout.cookie(tenant), match, actions);
  }

  /**
   * The attachment whose place an entry of the attachment table takes, without an address.
   *
   * @throws InvalidPolicyException if it matches no port and VLAN
   */
  public static Attachment readIngress(Flow flow) {
    return placeMatchedBy(flow.match());
  }

  /** As {@link #readIngress}. */
  public static Attachment placeMatchedBy(Match match) {
    return new Attachment(
        (int) match.value(Field.IN_PORT),
        Layout.vlanIn(match.value(Field.VLAN_VID)),
        Attachment.NO_MAC);
  }

  static Flow delivery(TenantNumber tenant, Attachment attachment, int lacking) {
    Match match =
        Layout.packetsOf(tenant)
            .with(Field.VLAN_VID, Layout.vlanField(attachment.vlan()))
            .with(
                Field.METADATA,
                Layout.portMetadata(attachment.port()),
                Layout.PORT_MASK | Layout.generationMetadata(lacking));
    boolean addressed = attachment.mac() != Attachment.NO_MAC;
    List<Action> actions =
        List.of(
            new SetField(Field.ETH_SRC, Layout.GATEWAY_ADDRESS),
            new SetField(Field.ETH_DST, addressed ? attachment.mac() : Layout.BROADCAST_ADDRESS),
            new Output(attachment.port()),
            new GotoTable(Layout.EGRESS));
    // The priority tells a broadcast address that was asked for from one that stands for none.
    return new Flow(Layout.DELIVERY, addressed ? 2 : 1, Layout.cookie(tenant), match, actions);
  }

  static Attachment readDelivery(Flow flow) {
    return new Attachment(
        Layout.portIn(flow.match().value(Field.METADATA)),
        Layout.vlanIn(flow.match().value(Field.VLAN_VID)),
        flow.priority() == 1 ? Attachment.NO_MAC : Assigned.field(flow, Field.ETH_DST, 0));
  }
}
