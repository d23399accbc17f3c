package dev.hitless.checker.model;

import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Whether a change leaves one tenant's policy as docs/formats.md allows. */
public final class Validity {
  private static final int ICMP = 1;
  private static final int TCP = 6;
  private static final int UDP = 17;
  private static final int ICMPV6 = 58;
  private static final int SCTP = 132;
  private static final int LAST_STAGE = 48;
  private static final int LAST_PORT = 65_000;
  private static final int LAST_DSCP = 63;

  private final Fabric fabric;
  private final Policy policy;
  private final Rivals rivals;

  public Validity(Fabric fabric, Policy policy) {
    this.fabric = fabric;
    this.policy = policy;
    this.rivals = new Rivals(policy);
  }

  /** The first thing wrong with the change that made the policy's latest version. */
  public Optional<String> flawIn(Change change) {
    if (change.flaw() != null) {
      return Optional.of(change.flaw());
    }
    if (policy.clashOfRanges().isPresent()) {
      return policy.clashOfRanges();
    }
    for (Entry entry : change.putAsFlows()) {
      String flaw = policy.has(entry, policy.version()) ? flawIn(entry) : null;
      if (flaw != null) {
        return Optional.of(entry + " " + flaw);
      }
    }
    for (Entry entry : change.delete()) {
      if (entry instanceof Attachment) {
        for (Timeline timeline : policy.rulesOn(entry.switchId())) {
          if (timeline.latest() instanceof Rule rule && deliversNowhere(rule)) {
            return Optional.of(rule + " has lost its attachment");
          }
        }
      }
    }
    return Optional.empty();
  }

  private @Nullable String flawIn(Entry entry) {
    if (!fabric.capacities().containsKey(entry.switchId())) {
      return "is on an unknown switch";
    }
    return switch (entry) {
      case Attachment attachment -> flawIn(attachment);
      case Rule rule -> flawIn(rule);
    };
  }

  private @Nullable String flawIn(Attachment attachment) {
    if (!within(attachment.port(), 1, LAST_PORT)
        || !within(attachment.vlan(), Attachment.UNTAGGED, 4094)) {
      return "is out of range";
    }
    return fabric.peer(attachment.switchId(), attachment.port()) == null ? null : "is on a link";
  }

  private @Nullable String flawIn(Rule rule) {
    Action action = rule.action();
    if (!within(rule.priority(), 1, 60_000) || !isValid(rule.match()) || !isValid(action)) {
      return "is malformed";
    }
    if (deliversNowhere(rule)) {
      return "delivers to no attachment of its tenant";
    }
    int stage = rule.match().details().stage().number();
    if (action.copies()
        && !(action.delivers()
            && action.setDscp() == Action.NONE
            && within(stage, 0, LAST_STAGE))) {
      return "can't copy";
    }
    if (action.goesOn()
        && (stage == Match.ANY || !within(action.next().number(), stage + 1, LAST_STAGE))) {
      return "leads to no later stage";
    }
    if (action.carries()
        && (action.towards().equals(rule.switchId())
            || !fabric.capacities().containsKey(action.towards()))) {
      return "sends towards no other switch";
    }
    boolean forwards =
        !action.drops() && !action.carries() && !action.goesOn() && !action.delivers();
    if (forwards && fabric.peer(rule.switchId(), action.output()) == null) {
      return "sends to a port that has no link";
    }
    return rivals.of(rule).map(other -> "is ambiguous beside " + other).orElse(null);
  }

  private boolean deliversNowhere(Rule rule) {
    Action action = rule.action();
    return action.delivers()
        && !policy.has(
            new Attachment(rule.switchId(), action.output(), action.vlan()), policy.version());
  }

  private static boolean isValid(Match match) {
    Details details = match.details();
    boolean hasPorts = match.srcPort() != Match.ANY || match.dstPort() != Match.ANY;
    return (match.inPort() == Match.ANY || within(match.inPort(), 1, LAST_PORT))
        && !match.ipSrc().hasHostBits()
        && !match.ipDst().hasHostBits()
        && match.ipProto() <= 255
        && details.stage().number() <= Stage.OF_COPIES.number()
        && Math.max(match.srcPort(), match.dstPort()) <= 65_535
        && match.dscp() <= LAST_DSCP
        && Math.max(details.icmpType(), details.icmpCode()) <= 255
        && (!details.namesIcmp() || match.ipProto() == (match.ipSrc().isIpv6() ? ICMPV6 : ICMP))
        && (!details.opensConnection() || match.ipProto() == TCP)
        && ((!hasPorts && !details.namesTransportHeader()) || match.laterFragment() != 1)
        && (!hasPorts || List.of(TCP, UDP, SCTP).contains(match.ipProto()));
  }

  private static boolean isValid(Action action) {
    return action.drops() ? action.equals(Action.DROP) : action.setDscp() <= LAST_DSCP;
  }

  private static boolean within(int value, int lowest, int highest) {
    return value >= lowest && value <= highest;
  }
}
