package dev.hitless.checker.model;

import java.util.Objects;

/** A rule as an operator writes it, with no trace of how a switch stores it. */
public record Rule(String switchId, int priority, Match match, Action action) implements Entry {
  @Override
  public Rule identity() {
    return action.equals(Action.DROP) ? this : new Rule(switchId, priority, match, Action.DROP);
  }

  // Spelt out down to the numbers: records' own methods, nested, took most of a full-size check.
  @Override
  public boolean equals(Object other) {
    return other instanceof Rule(String otherSwitch, int otherPriority, Match m, Action a)
        && priority == otherPriority
        && switchId.equals(otherSwitch)
        && match.ipDst().address() == m.ipDst().address()
        && match.ipDst().length() == m.ipDst().length()
        && match.ipSrc().address() == m.ipSrc().address()
        && match.ipSrc().length() == m.ipSrc().length()
        && Objects.equals(match.ipDst().ipv6(), m.ipDst().ipv6())
        && Objects.equals(match.ipSrc().ipv6(), m.ipSrc().ipv6())
        && match.inPort() == m.inPort()
        && match.ipProto() == m.ipProto()
        && match.srcPort() == m.srcPort()
        && match.dstPort() == m.dstPort()
        && match.dscp() == m.dscp()
        && match.laterFragment() == m.laterFragment()
        && (match.details() == m.details() || match.details().equals(m.details()))
        && action.output() == a.output()
        && action.vlan() == a.vlan()
        && (action.next() == a.next() || action.next().equals(a.next()))
        && action.setDscp() == a.setDscp()
        && action.towards().equals(a.towards());
  }

  @Override
  public int hashCode() {
    int addresses = match.ipDst().address() * 0x9E3779B1 + match.ipSrc().address();
    int ports = (match.dstPort() * 31 + match.srcPort()) * 31 + match.inPort();
    return ((addresses * 31 + switchId.hashCode()) * 0x9E3779B1 + ports) * 31 + priority;
  }

  @Override
  public String toString() {
    return switchId + " priority " + priority + " " + match + " -> " + action;
  }
}
