package dev.hitless.protocol;

import dev.hitless.policy.Action;
import dev.hitless.policy.Attachment;
import dev.hitless.policy.Change;
import dev.hitless.policy.Entry;
import dev.hitless.policy.Groups;
import dev.hitless.policy.Rule;
import dev.hitless.policy.SwitchId;
import dev.hitless.wire.api.ActionSpec;
import dev.hitless.wire.api.AttachmentSpec;
import dev.hitless.wire.api.Difference;
import dev.hitless.wire.api.GroupList;
import dev.hitless.wire.api.Items;
import dev.hitless.wire.api.RuleSpec;
import java.util.function.Consumer;
import java.util.function.IntConsumer;

/** Writes rules and attachments as the API gives them. {@link PolicyReader} reads them. */
public final class PolicyWriter {
  private PolicyWriter() {}

  public static Difference.Builder difference(Change change) {
    var delete = Items.newBuilder();
    var put = Items.newBuilder();
    change
        .edits()
        .forEach(
            (id, edit) -> {
              edit.delete().forEach(entry -> add(delete, id, entry));
              edit.put().forEach(entry -> add(put, id, entry));
            });
    return Difference.newBuilder().setDelete(delete).setPut(put);
  }

  public static void add(Items.Builder items, SwitchId switchId, Entry entry) {
    switch (entry) {
      case Attachment attachment -> items.addAttachments(attachment(switchId, attachment));
      case Rule rule -> items.addRules(rule(switchId, rule));
    }
  }

  public static AttachmentSpec attachment(SwitchId switchId, Attachment attachment) {
    return AttachmentSpecs.write(attachment).setSwitch(switchId.value()).build();
  }

  public static RuleSpec rule(SwitchId switchId, Rule rule) {
    return RuleSpec.newBuilder()
        .setSwitch(switchId.value())
        .setPriority(rule.priority())
        .setMatch(MatchSpecs.write(rule.match()))
        .setAction(action(rule.action()))
        .build();
  }

  private static ActionSpec action(Action action) {
    var spec = ActionSpec.newBuilder();
    switch (action) {
      case Action.NextStage(int stage, Groups srcGroups, Groups dstGroups, boolean reopens) -> {
        if (reopens) {
          spec.setReopen(true);
        }
        spec.setNextStage(stage);
        setUnlessKept(srcGroups, spec::setSetSrcGroups);
        setUnlessKept(dstGroups, spec::setSetDstGroups);
      }
      case Action.Drop _ -> spec.setDrop(true);

      case Action.Towards to -> {
        spec.setTowards(to.target().value());
        setUnless(Action.Output.KEEP_DSCP, to.setDscp(), spec::setSetDscp);
      }
      case Action.ToLabel _ -> throw new IllegalArgumentException("only a switch holds " + action);
      case Action.Output(int port, int vlan, int setDscp, boolean copies) -> {
        if (copies) {
          spec.setCopy(true);
        }
        spec.setOutput(port);
        if (vlan == Attachment.UNTAGGED) {
          spec.setUntagged(true);
        } else {
          setUnless(Action.Output.NO_VLAN, vlan, spec::setVlan);
        }
        setUnless(Action.Output.KEEP_DSCP, setDscp, spec::setSetDscp);
      }
    }
    return spec.build();
  }

  private static void setUnless(int absent, int value, IntConsumer setter) {
    if (value != absent) {
      setter.accept(value);
    }
  }

  private static void setUnlessKept(Groups groups, Consumer<GroupList> setter) {
    if (!groups.isEmpty()) {
      var list = GroupList.newBuilder();
      groups.numbers().forEach(list::addNumbers);
      setter.accept(list.build());
    }
  }
}
