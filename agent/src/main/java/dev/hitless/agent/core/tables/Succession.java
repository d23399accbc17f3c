package dev.hitless.agent.core.tables;

import dev.hitless.policy.LiveSlice;
import dev.hitless.policy.Slice;

/**
 * A machine or a peer that has one port in some live versions, and another in the others: it has
 * changed between a port's number and its interface's id, or was removed and added again. It is
 * served at both until the older versions have gone.
 */
public final class Succession {
  private Succession() {}

  /** It misses none with a numbered port, and is quick for a tenant that names no interface. */
  public static boolean mayBeIn(LiveSlice live) {
    return live.rows().size() > 1
        && live.rows().stream()
            .anyMatch(row -> row.slice().attachmentsWithIds().findAny().isPresent())
        && live.rows().stream()
            .flatMap(row -> row.slice().attachments().stream())
            .filter(each -> each.interfaceId().isEmpty())
            .anyMatch(
                each ->
                    live.rows().stream()
                        .anyMatch(row -> !row.slice().hasAttachment(each.port(), each.vlan())));
  }

  /** Given that some version has the named port: whether others have the other, and none both. */
  static boolean isIn(LiveSlice live, int other, int named) {
    return live.rows().stream().anyMatch(row -> has(row.slice(), other))
        && live.rows().stream()
            .noneMatch(row -> has(row.slice(), other) && has(row.slice(), named));
  }

  private static boolean has(Slice slice, int port) {
    return slice.attachments().stream().anyMatch(each -> each.port() == port);
  }
}
