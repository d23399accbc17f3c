package dev.hitless.agent.core.tables;

import java.util.Optional;

/** Entries in the tables that can fill up. The other tenant tables never hold more than these. */
public record Usage(int rules, int attachments, int versions) {
  static final Usage NONE = new Usage(0, 0, 0);

  /** In the fullest of them. */
  public int most() {
    return Math.max(rules, Math.max(attachments, versions));
  }

  Usage replace(Usage old, Usage fresh) {
    return new Usage(
        rules - old.rules + fresh.rules,
        attachments - old.attachments + fresh.attachments,
        versions - old.versions + fresh.versions);
  }

  /** Why growing to {@code after} doesn't fit. A table that doesn't grow always fits. */
  Optional<String> overflow(Usage after, int capacity) {
    return overflow("rules", rules, after.rules, capacity)
        .or(() -> overflow("attachments", attachments, after.attachments, capacity))
        .or(() -> overflow("versions of slices", versions, after.versions, capacity));
  }

  private static Optional<String> overflow(String what, int before, int after, int capacity) {
    return after <= Math.max(before, capacity)
        ? Optional.empty()
        : Optional.of(
            "has room for %d more %s and needs %d"
                .formatted(Math.max(0, capacity - before), what, after - before));
  }
}
