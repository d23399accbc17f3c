package dev.hitless.lab.observe;

import dev.hitless.checker.history.Ending;
import dev.hitless.checker.history.Ending.Cause;
import dev.hitless.checker.history.Event;
import dev.hitless.checker.model.Attachment;
import dev.hitless.lab.workload.ProbeLine;
import dev.hitless.openflow.flow.Bits;
import dev.hitless.openflow.flow.Field;
import dev.hitless.openflow.flow.Flow;
import dev.hitless.openflow.frame.Headers;
import dev.hitless.openflow.frame.Hop;
import dev.hitless.openflow.frame.Trace;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;

/** Tells a switch's trace of a probe in the checker's terms. */
final class Traces {
  private Traces() {}

  static Event.Probe ended(
      ProbeLine line,
      long sentNanos,
      boolean traced,
      Trace trace,
      IntFunction<String> names,
      List<String> labelled) {
    List<Event.Hop> hops = new ArrayList<>();
    for (Hop hop : trace.hops()) {
      for (Flow hit : hop.hits()) {
        hops.add(
            new Event.Hop(
                names.apply(Flows.tenant(hit)), Flows.rule(hop.switchId(), hit, labelled)));
      }
    }
    return new Event.Probe(
        line.tenant(),
        line.entry(),
        line.packet(),
        sentNanos,
        Math.max(sentNanos, trace.timeNanos()),
        traced,
        hops,
        ending(trace));
  }

  static Event.Probe lost(ProbeLine line, long sentNanos, boolean traced, long givenUpNanos) {
    return new Event.Probe(
        line.tenant(),
        line.entry(),
        line.packet(),
        sentNanos,
        givenUpNanos,
        traced,
        List.of(),
        new Ending.Lost());
  }

  private static Ending ending(Trace trace) {
    return switch (trace.ending()) {
      case LEFT -> delivery(trace);
      case MISSED -> new Ending.Dropped(trace.switchId(), cause(trace.table(), Cause.NO_MATCH));
      case DROPPED -> new Ending.Dropped(trace.switchId(), cause(trace.table(), Cause.DROP_RULE));
      case TTL_EXPIRED -> new Ending.Dropped(trace.switchId(), Cause.HOP_LIMIT);
      case INGRESS_PORT, MALFORMED -> new Ending.Dropped(trace.switchId(), Cause.UNDELIVERABLE);
      case LINK_DOWN, SWITCH_DOWN, QUEUE_FULL -> new Ending.Lost();
    };
  }

  private static Cause cause(int table, Cause inRuleTable) {
    if (table <= Flows.ATTACHMENTS) {
      return Cause.NOT_ADMITTED;
    }
    if (table == Flows.RULES) {
      return inRuleTable;
    }
    return table < Flows.RULES ? Cause.BEFORE_RULES : Cause.UNDELIVERABLE;
  }

  private static Ending delivery(Trace trace) {
    Bits headers = Headers.of(trace.frame());
    int vlan = (int) headers.get(Field.VLAN_VID) & ~Field.VLAN_PRESENT;
    return new Ending.Delivered(
        new Attachment(trace.switchId(), trace.port(), vlan, headers.get(Field.ETH_DST)),
        (int) headers.get(Field.IP_DSCP));
  }
}
