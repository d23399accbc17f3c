package dev.hitless.protocol;

import dev.hitless.policy.Action;
import dev.hitless.policy.Attachment;
import dev.hitless.policy.Change;
import dev.hitless.policy.Entry;
import dev.hitless.policy.Groups;
import dev.hitless.policy.InvalidPolicyException;
import dev.hitless.policy.Parallel;
import dev.hitless.policy.Peering;
import dev.hitless.policy.Policy;
import dev.hitless.policy.Rule;
import dev.hitless.policy.SwitchId;
import dev.hitless.policy.Version;
import dev.hitless.wire.api.ActionSpec;
import dev.hitless.wire.api.AttachmentSpec;
import dev.hitless.wire.api.GroupList;
import dev.hitless.wire.api.Items;
import dev.hitless.wire.api.RuleSpec;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Function;

/**
 * Reads the API's rules and attachments, which docs/formats.md describes. {@link PolicyWriter}
 * writes them.
 */
public final class PolicyReader {
  private static final int ITEMS_PER_PIECE = 500;

  private PolicyReader() {}

  /** Throws {@link InvalidPolicyException}, naming the first item that makes no sense. */
  public static Change read(Items put, Items delete, boolean replace) {
    requireFewItems((long) size(put) + size(delete));
    var change = new Change.Builder();
    each(
        "delete.attachments",
        delete.getAttachmentsList(),
        AttachmentSpec::getSwitch,
        PolicyReader::attachment,
        change::delete);
    each(
        "delete.rules",
        delete.getRulesList(),
        RuleSpec::getSwitch,
        spec -> rule(spec, Action.DROP),
        change::delete);
    each(
        "put.attachments",
        put.getAttachmentsList(),
        AttachmentSpec::getSwitch,
        PolicyReader::attachment,
        change::put);
    each("put.rules", put.getRulesList(), RuleSpec::getSwitch, PolicyReader::rule, change::put);
    return change.build(replace);
  }

  static void requireFewItems(long count) {
    if (count > Change.MAX_ENTRIES) {
      throw new InvalidPolicyException(
          "the change names %d rules and attachments, and %d is the most. Split it"
              .formatted(count, Change.MAX_ENTRIES));
    }
  }

  /** Looks at every message that an item of 24 bytes can be read from. */
  static boolean hasUnknownFields(Items items) {
    for (RuleSpec rule : items.getRulesList()) {
      if (!rule.getUnknownFields().isEmpty()
          || !rule.getMatch().getUnknownFields().isEmpty()
          || !rule.getAction().getUnknownFields().isEmpty()) {
        return true;
      }
    }
    return !items.getUnknownFields().isEmpty()
        || items.getAttachmentsList().stream().anyMatch(each -> !each.getUnknownFields().isEmpty());
  }

  /** A policy of just these items, for a client that looks at rules and not at versions. */
  public static Policy whole(Items items) {
    return Policy.NONE.after(read(items, Items.getDefaultInstance(), true), new Version(1));
  }

  /** Names a field of some item that that format level lacks, and the level that has it. */
  public static Optional<String> fieldAbove(int level, Items items) {
    if (!Feature.ENDED_LEASES.isOnAt(level)
        && items.getAttachmentsList().stream()
            .anyMatch(
                at ->
                    at.getSubnet().getDhcp().getEnded() || at.getSubnet6().getDhcp().getEnded())) {
      return Optional.of("dhcp that has ended needs format level " + Feature.ENDED_LEASES.since());
    }
    if (!Feature.PEERING.isOnAt(level)
        && items.getAttachmentsList().stream().anyMatch(at -> Peering.isId(at.getInterface()))) {
      return Optional.of("a peering needs format level " + Feature.PEERING.since());
    }
    if (!Feature.NAMED_INTERFACES.isOnAt(level)
        && items.getAttachmentsList().stream().anyMatch(AttachmentSpec::hasInterface)) {
      return Optional.of("interface needs format level " + Feature.NAMED_INTERFACES.since());
    }
    return level >= MatchSpecs.LEVEL_OF_ALL
        ? Optional.empty()
        : items.getRulesList().stream()
            .flatMap(rule -> fieldAbove(level, rule).stream())
            .findFirst();
  }

  private static Optional<String> fieldAbove(int level, RuleSpec rule) {
    boolean vouches =
        rule.getAction().getReopen() && rule.getMatch().hasReply() && !rule.getMatch().getReply();
    return vouches && !Feature.ONLY_KNOWN_OPENERS.isOnAt(level)
        ? Optional.of(
            "reopen beside \"reply\": false needs format level "
                + Feature.ONLY_KNOWN_OPENERS.since())
        : MatchSpecs.fieldAbove(level, rule.getMatch());
  }

  private static int size(Items items) {
    return items.getAttachmentsCount() + items.getRulesCount();
  }

  private static <S> void each(
      String part,
      List<S> specs,
      Function<S, String> switchOf,
      Function<S, Entry> reader,
      BiConsumer<SwitchId, Entry> taker) {
    List<Entry> entries = readIfValid(specs, reader);
    SwitchId at = null;
    for (int i = 0; i < specs.size(); i++) {
      try {
        String name = switchOf.apply(specs.get(i));
        at = at != null && at.value().equals(name) ? at : new SwitchId(name);
        taker.accept(at, entries.isEmpty() ? reader.apply(specs.get(i)) : entries.get(i));
      } catch (InvalidPolicyException e) {
        throw new InvalidPolicyException(
            "%s[%d] on switch \"%.80s\": %s"
                .formatted(part, i, switchOf.apply(specs.get(i)), e.getMessage()));
      }
    }
  }

  /** Empty if one makes no sense. They are then read again in order, to name the first. */
  private static <S> List<Entry> readIfValid(List<S> specs, Function<S, Entry> reader) {
    try {
      return Parallel.map(specs, ITEMS_PER_PIECE, reader);
    } catch (InvalidPolicyException _) {
      return List.of();
    }
  }

  public static Attachment attachment(AttachmentSpec spec) {
    return AttachmentSpecs.read(spec);
  }

  public static Rule rule(RuleSpec spec) {
    return rule(spec, action(spec.getAction()));
  }

  private static Rule rule(RuleSpec spec, Action action) {
    return new Rule(
        number("priority", spec.getPriority()), MatchSpecs.read(spec.getMatch()), action);
  }

  private static Action nextStage(ActionSpec spec) {
    ActionSpec rest =
        spec.toBuilder()
            .clearNextStage()
            .clearSetSrcGroups()
            .clearSetDstGroups()
            .clearReopen()
            .build();
    if (!spec.hasNextStage() || !rest.equals(ActionSpec.getDefaultInstance())) {
      throw new InvalidPolicyException(
          "reopen, setSrcGroups and setDstGroups go with nextStage, and nothing else does");
    }
    return new Action.NextStage(
        number("nextStage", spec.getNextStage()),
        spec.hasSetSrcGroups() ? groups(spec.getSetSrcGroups()) : Action.NextStage.KEEP,
        spec.hasSetDstGroups() ? groups(spec.getSetDstGroups()) : Action.NextStage.KEEP,
        spec.getReopen());
  }

  private static Groups groups(GroupList list) {
    if (list.getNumbersCount() == 0) {
      throw new InvalidPolicyException(
          "a list of groups is empty. Give a number that no rule matches");
    }
    return Groups.of(list.getNumbersList().stream().mapToInt(number -> number).toArray());
  }

  private static Action towards(ActionSpec spec) {
    if (!spec.toBuilder()
        .clearTowards()
        .clearSetDscp()
        .build()
        .equals(ActionSpec.getDefaultInstance())) {
      throw new InvalidPolicyException("only setDscp goes with towards");
    }
    return new Action.Towards(
        new SwitchId(spec.getTowards()),
        spec.hasSetDscp() ? number("setDscp", spec.getSetDscp()) : Action.Output.KEEP_DSCP);
  }

  private static Action action(ActionSpec spec) {
    if (spec.hasNextStage()
        || spec.hasSetSrcGroups()
        || spec.hasSetDstGroups()
        || spec.getReopen()) {
      return nextStage(spec);
    } else if (spec.hasTowards()) {
      return towards(spec);
    }
    if (spec.getDrop() == spec.hasOutput()) {
      throw new InvalidPolicyException("the action needs either \"drop\": true or an output");
    }
    if (spec.getDrop()) {
      if (spec.hasVlan() || spec.getUntagged() || spec.hasSetDscp() || spec.getCopy()) {
        throw new InvalidPolicyException("vlan and setDscp go with output, not with drop");
      }
      return Action.DROP;
    }

    return new Action.Output(
        number("output", spec.getOutput()),
        spec.hasVlan() || spec.getUntagged()
            ? AttachmentSpecs.vlan(spec.getVlan(), spec.getUntagged())
            : Action.Output.NO_VLAN,
        spec.hasSetDscp() ? number("setDscp", spec.getSetDscp()) : Action.Output.KEEP_DSCP,
        spec.getCopy());
  }

  /** Java reads 4,294,967,295 as -1, which the policy types take to mean "absent". */
  static int number(String field, int unsigned) {
    if (unsigned < 0) {
      throw new InvalidPolicyException(
          field + " is " + Integer.toUnsignedString(unsigned) + ", which is out of range");
    }
    return unsigned;
  }
}
