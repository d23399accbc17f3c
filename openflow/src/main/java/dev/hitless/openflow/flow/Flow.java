package dev.hitless.openflow.flow;

import static java.util.stream.Collectors.joining;

import java.util.List;

/** A flow entry. Within a table, its priority and match are its identity. */
public record Flow(
    int table, int priority, long cookie, FlowMatch match, List<FlowAction> actions) {
  private static final int MAX_TABLE = 0xfe;
  private static final int MAX_PRIORITY = 0xffff;

  public Flow {
    if (table < 0 || table > MAX_TABLE || priority < 0 || priority > MAX_PRIORITY) {
      throw new IllegalArgumentException("no table %d or priority %d".formatted(table, priority));
    }
    actions = List.copyOf(actions);
  }

  public Flow withMatch(FlowMatch other) {
    return new Flow(table, priority, cookie, other, actions);
  }

  public Flow withActions(List<FlowAction> others) {
    return new Flow(table, priority, cookie, match, others);
  }

  /** Under the quick compiler, a record's own two methods took a sixth of reading a table. */
  @Override
  public boolean equals(Object other) {
    return other instanceof Flow flow
        && table == flow.table
        && priority == flow.priority
        && cookie == flow.cookie
        && match.equals(flow.match)
        && actions.equals(flow.actions);
  }

  @Override
  public int hashCode() {
    return 31 * (31 * match.hashCode() + priority) + table;
  }

  @Override
  public String toString() {
    return "table=%d,priority=%d%s%s actions=%s"
        .formatted(
            table,
            priority,
            cookie == 0 ? "" : ",cookie=0x" + Long.toHexString(cookie),
            match.equals(FlowMatch.ANY) ? "" : "," + match,
            actions.isEmpty()
                ? "drop"
                : actions.stream().map(FlowAction::toString).collect(joining(",")));
  }
}
