package dev.hitless.policy;

import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;

/** Decides whether the policy that results from a change is valid, looking only at what changed. */
public final class Validation {
  /** Some ten seconds of one core. See journal/decisions/ambiguity.md for what real lists take. */
  public static final long MAX_STEPS = 2_000_000_000;

  private static final int STEPS_TO_UNPACK = 32;
  private static final int MAX_UNPACKED = 10_000;

  private Validation() {}

  /**
   * Checks a change to a valid policy.
   *
   * @return the exact edits that it comes to
   * @throws InvalidPolicyException naming the first item that is wrong
   */
  public static Change check(Fabric fabric, Policy before, Change change) {
    Change difference = difference(fabric, before, change);
    examine(fabric, difference, before.after(difference, before.version()), MAX_STEPS);
    return difference;
  }

  /**
   * The first half of {@link #check}, which says how much room the change needs. It costs as much
   * as copying the slices that it touches.
   */
  public static Change difference(Fabric fabric, Policy before, Change change) {
    Change difference = differenceOfReturn(fabric, before, change);
    if (difference.entryCount() > Change.MAX_ENTRIES
        && difference.edits().values().stream().anyMatch(edit -> !edit.put().isEmpty())) {
      throw new InvalidPolicyException(
          "this change adds and removes %,d rules and attachments, and the limit is %,d. Split it"
              .formatted(difference.entryCount(), Change.MAX_ENTRIES));
    }
    requireFewWideFlows(before, difference);
    return difference;
  }

  /**
   * The same, for a change back to a policy that the tenant has had. Its flow entries have been
   * made before, and it can't be split.
   */
  public static Change differenceOfReturn(Fabric fabric, Policy before, Change change) {
    change
        .edits()
        .forEach(
            (id, edit) -> {
              if (!edit.put().isEmpty()) {
                fabric.require(id);
              }
            });
    return before.differenceMadeBy(fabric.labels().applyTo(change));
  }

  /** One rule can make 900 flow entries, so they are counted before any is made. */
  static void requireFewWideFlows(Policy before, Change difference) {
    long added = 0;
    for (var each : difference.edits().entrySet()) {
      Edit edit = each.getValue();
      if (edit.put().isWide()) {
        long put = edit.put().wideFlowCount();
        long flows =
            before.sliceOn(each.getKey()).wideFlowCount() - edit.delete().wideFlowCount() + put;
        if (flows > Change.MAX_WIDE_FLOWS) {
          throw new InvalidPolicyException(
              "the tenant's rules with port ranges, ICMP types or stages would make %,d flow entries on %s, and the limit is %,d. Use fewer ranges, or ones that begin and end at round binary numbers"
                  .formatted(flows, each.getKey(), Change.MAX_WIDE_FLOWS));
        }
        added += put;
      }
    }
    if (added > Change.MAX_ENTRIES) {
      throw new InvalidPolicyException(
          "this change's port ranges make %,d flow entries, and the limit is %,d. Split it"
              .formatted(added, Change.MAX_ENTRIES));
    }
  }

  /** The second half, which looks at the rules. A change that takes more steps is refused. */
  public static void examine(Fabric fabric, Change difference, Policy result, long maxSteps) {
    var budget = new WorkBudget(maxSteps);
    for (SwitchId id : difference.edits().keySet()) {
      try {
        checkSlice(fabric, fabric.require(id), difference, result, budget);
      } catch (WorkBudget.ExhaustedException _) {
        throw new InvalidPolicyException(
            "this change takes too long to check for ambiguity, which was given up at "
                + id
                + ". Only rules of one priority with different actions are compared, so give each"
                + " action a priority of its own, or split the change");
      }
    }
  }

  /**
   * The second half, as far as the budget goes.
   *
   * @throws Budget.ExhaustedException if that is not far enough
   */
  public static void examine(Fabric fabric, Change difference, Policy result, WorkBudget budget) {
    difference
        .edits()
        .forEach((id, _) -> checkSlice(fabric, fabric.require(id), difference, result, budget));
  }

  /**
   * The second half, on several cores, where each switch has an even share of the budget. False if
   * a rule is wrong or a share is too small, and nothing is spent then.
   */
  public static boolean isPlainlyValid(
      Fabric fabric, Change difference, Policy result, WorkBudget budget) {
    long share = budget.left() / Math.max(1, difference.edits().size());
    try {
      Parallel.bySwitch(
              difference.edits(),
              difference.entryCount(),
              (id, _) -> {
                var own = new WorkBudget(share);
                checkSlice(fabric, fabric.require(id), difference, result, own);
                return own.spent();
              })
          .values()
          .forEach(budget::spend);
      return true;
    } catch (InvalidPolicyException | WorkBudget.ExhaustedException _) {
      return false;
    }
  }

  /**
   * The second half, for a change back to a policy that was valid. Only the fabric can have
   * changed, so the rules are not compared with each other again, which could take too long.
   */
  public static void examineReturn(Fabric fabric, Change difference, Policy result) {
    difference
        .edits()
        .forEach((id, _) -> checkPlaces(fabric, fabric.require(id), difference, result));
  }

  /**
   * For exact edits that are to be undone unless they are confirmed. A link can go from under a
   * policy only before a restore, and nothing else that it uses can.
   */
  public static void examineWayBack(Fabric fabric, Change difference) {
    for (var each : difference.edits().entrySet()) {
      Fabric.Switch on = fabric.require(each.getKey());
      for (Rule rule : each.getValue().delete().rules()) {
        if (rule.action() instanceof Action.Output to
            && !to.delivers()
            && !on.links().containsKey(to.port())) {
          throw invalid(
              on,
              rule,
              "could not be put back by a rollback, as port %d is in no link any more. Commit without confirmWithinMs, or add the link again"
                  .formatted(to.port()));
        }
      }
    }
  }

  /** Whether two fabrics agree in all that checking those exact edits reads of them. */
  public static boolean isAlike(Fabric one, Fabric other, Change difference) {
    return difference.edits().values().stream().noneMatch(edit -> edit.put().usesUnderlay())
        && difference.edits().keySet().stream().noneMatch(new DrainingWays(other)::isBehindOne)
        && difference.edits().keySet().stream()
            .map(one::require)
            .allMatch(
                on ->
                    other.find(on.id()).equals(Optional.of(on))
                        && on.links().values().stream()
                            .map(link -> link.peer().switchId())
                            .allMatch(
                                peer ->
                                    one.require(peer).draining()
                                        == other.require(peer).draining()));
  }

  private static void checkSlice(
      Fabric fabric, Fabric.Switch on, Change difference, Policy policy, WorkBudget budget) {
    Edit edit = Objects.requireNonNull(difference.edits().get(on.id()));
    Slice result = policy.sliceOn(on.id());
    budget.spend((long) STEPS_TO_UNPACK * (edit.put().size() + delivering(edit, result).size()));
    checkPlaces(fabric, on, difference, policy);
    Ambiguity.find(edit.put(), result, budget)
        .ifPresent(
            clash -> {
              throw invalid(
                  on,
                  clash.added(),
                  "is ambiguous with "
                      + clash.other()
                      + ": a packet can match both. Give one of them another priority");
            });
  }

  /** The rules whose attachments may be missing. */
  private static Slice delivering(Edit edit, Slice result) {
    return edit.delete().attachmentCount() > 0 ? result : edit.put();
  }

  private static void checkPlaces(
      Fabric fabric, Fabric.Switch on, Change difference, Policy policy) {
    Edit edit = Objects.requireNonNull(difference.edits().get(on.id()));
    Slice result = policy.sliceOn(on.id());
    for (Attachment attachment : edit.put().attachments()) {
      Fabric.LinkEnd link = on.links().get(attachment.port());
      if (link != null) {
        throw invalid(on, attachment, "is on the link to " + link.peer() + ". Use an edge port");
      }
      checkInterface(on, attachment);
    }
    checkPeerings(on, edit, result);
    // A slice unpacks a rule each time that it is asked for it.
    List<Rule> rules =
        edit.put().size() > MAX_UNPACKED ? edit.put().rules() : List.copyOf(edit.put().rules());
    for (Rule rule : rules) {
      checkLink(on, rule);
      checkCopy(on, rule);
      checkConnection(on, rule);
      checkTarget(fabric, on, rule);
    }
    checkDraining(fabric, on, edit, rules, policy, id -> sliceBefore(difference, policy, id));
    new DrainingWays(fabric).check(on, edit, difference, policy);
    for (Rule rule : edit.delete().attachmentCount() > 0 ? result.rules() : rules) {
      if (rule.action() instanceof Action.Output to
          && to.delivers()
          && !result.hasAttachment(to.port(), to.vlan())) {
        throw invalid(
            on,
            rule,
            "delivers to an attachment that this tenant would not have. Put the attachment, or delete the rule");
      }
    }
  }

  private static void checkInterface(Fabric.Switch on, Attachment attachment) {
    String id = attachment.interfaceId();
    if (!id.isEmpty()
        && (attachment.vlan() != Attachment.UNTAGGED
            || !InterfaceIds.portsOf(id).contains(attachment.port()))) {
      throw invalid(
          on, attachment, "must be untagged, and at one of the ports " + InterfaceIds.portsOf(id));
    }
  }

  private static void checkPeerings(Fabric.Switch on, Edit edit, Slice result) {
    if (!(result.attachmentsWithIds().filter(Attachment::isPeering).findAny().orElse(null)
        instanceof Attachment any)) {
      return;
    }
    if (result.stageCount() > Peering.MAX_STAGES) {
      throw invalid(
          on,
          any,
          "leads to a peer, so the tenant's rules there may have %d stages, and they have %d. Use fewer groups, or peer on a switch without machines"
              .formatted(Peering.MAX_STAGES, result.stageCount()));
    }
    for (Attachment each : edit.put().attachments()) {
      if (each.isPeering()
          && (each.addressing().learnsMac() || !each.addressing().subnets().isEmpty())) {
        throw invalid(on, each, "leads to a peer, and so takes neither learnMac nor a subnet");
      }
    }
  }

  /** No copy is copied again on its switch. */
  private static void checkConnection(Fabric.Switch on, Rule rule) {
    Match match = rule.match();
    if (rule.action() instanceof Action.NextStage next
        && next.reopens()
        && match.valueOf(MatchField.REPLY) == Match.ANY) {
      throw invalid(on, rule, "can reopen only if it matches \"reply\"");
    }
    int protocol = match.valueOf(MatchField.CONNECTION_PROTO);
    if (protocol != Match.ANY && match.valueOf(MatchField.RELATED) != 1) {
      throw invalid(on, rule, "needs \"related\": true for connectionProto");
    }
    if (match.valueOf(MatchField.CONNECTION_PORT) != Match.ANY && !Match.hasPorts(protocol)) {
      throw invalid(on, rule, "needs connectionProto 6, 17 or 132 for connectionPort");
    }
    if (match.names(MatchField.CONNECTION_END)
        && (match.valueOf(MatchField.RELATED) != 1
            || match.valueOf(MatchField.REPLY) == Match.ANY
            || match.ipSrc().length() > 0)) {
      throw invalid(on, rule, "needs \"related\": true, \"reply\" and no ipSrc for connectionEnd");
    }
  }

  private static void checkCopy(Fabric.Switch on, Rule rule) {
    if (rule.action() instanceof Action.Output to
        && to.copies()
        && (rule.match().stage() == Match.ANY
            || rule.match().stage() == Action.Output.COPY_STAGE)) {
      throw invalid(
          on,
          rule,
          "could copy its own copy. Have it match a stage below " + Action.Output.COPY_STAGE);
    }
  }

  private static void checkTarget(Fabric fabric, Fabric.Switch on, Rule rule) {
    if (rule.action() instanceof Action.Towards to) {
      if (to.target().equals(on.id())) {
        throw invalid(on, rule, "sends towards its own switch. Deliver the packet instead");
      } else if (fabric.find(to.target()).isEmpty()) {
        throw invalid(on, rule, "sends towards a switch that is not in the fabric");
      } else if (fabric.switches().size() > SwitchLabels.HIGHEST) {
        throw invalid(on, rule, "needs a fabric of at most " + SwitchLabels.HIGHEST + " switches");
      }
    }
  }

  private static void checkLink(Fabric.Switch on, Rule rule) {
    if (rule.action() instanceof Action.Output to
        && !to.delivers()
        && !on.links().containsKey(to.port())) {
      throw invalid(
          on,
          rule,
          "outputs to port "
              + to.port()
              + ", which is in no link. To deliver at an edge port, give an attachment's vlan too, or untagged");
    }
  }

  /**
   * No tenant may begin to use a switch or a link that drains, or attach more there. One that uses
   * it may go on changing its rules, and any may drop.
   */
  private static void checkDraining(
      Fabric fabric,
      Fabric.Switch on,
      Edit edit,
      List<Rule> put,
      Policy policy,
      Function<SwitchId, Slice> before) {
    if (on.draining()) {
      Slice own = before.apply(on.id());
      boolean isUsed = own.attachmentCount() > 0 || own.passesOn();
      for (Entry fresh : edit.put().withoutIdentities(edit.delete())) {
        if (!(fresh instanceof Rule rule && (isUsed || rule.action().equals(Action.DROP)))) {
          throw invalid(on, fresh, "is new, and the switch is draining. Use another switch");
        }
      }
    }
    var allowed = new BitSet();
    for (Rule rule : put) {
      if (rule.action() instanceof Action.Output to && !to.delivers() && !allowed.get(to.port())) {
        Fabric.LinkEnd link = Objects.requireNonNull(on.links().get(to.port()));
        SwitchId peer = link.peer().switchId();
        boolean entersAnew =
            fabric.require(peer).draining()
                && policy.sliceOn(peer).attachmentCount() == 0
                && !before.apply(peer).passesOn();
        boolean crossesAnew =
            link.draining() && !before.apply(peer).sendsTo(port -> port == link.peer().number());
        if ((entersAnew || crossesAnew)
            && !before.apply(on.id()).sendsTo(port -> port == to.port())) {
          throw invalid(
              on, rule, "sends to " + link.peer() + ", which is draining. Use another path");
        }
        allowed.set(to.port());
      }
    }
  }

  static Slice sliceBefore(Change difference, Policy result, SwitchId id) {
    Edit edit = difference.edits().get(id);
    return edit == null ? result.sliceOn(id) : edit.inverse().applyTo(result.sliceOn(id));
  }

  static InvalidPolicyException invalid(Fabric.Switch on, Entry entry, String problem) {
    return new InvalidPolicyException(entry + " on " + on.id() + " " + problem);
  }
}
