package dev.hitless.agent.server.metrics;

/**
 * One number of one agent.
 *
 * @param label the value of the metric's label, if it has one beside the switch
 */
public record Sample(Metric metric, String label, long value) {
  /** All that an agent counts. */
  public enum Metric {
    SERVING("", "1 while the agent is its switch's master"),
    RULES("", "Entries in the rule table"),
    LINK_UP("port", "1 unless the link is down, silent or closed"),
    TRACKED_CONNECTIONS("tenant_number", "Connections in the tenant's zone, of 32768 at most"),
    WRITES_TOTAL("", "Slices written"),
    FENCED_TOTAL("", "Times that orders were rejected for an old epoch"),
    REPAIRED_ENTRIES_TOTAL("", "Flow entries that had drifted, and were put right"),
    DROPPED_PACKETS_TOTAL(
        "cause", "Packets that the switch dropped, other than by a tenant's rule");

    final String labelName;
    final String meaning;

    Metric(String labelName, String meaning) {
      this.labelName = labelName;
      this.meaning = meaning;
    }
  }
}
