package dev.hitless.agent.core.tables;

import dev.hitless.policy.LiveSlice;
import dev.hitless.policy.Slice;
import java.util.Optional;

/**
 * A machine that has a port by its number in some live versions, and names its interface in the
 * others. Those are two ports, so the interface serves both until the older versions have gone.
 */
public final class Succession {
  private Succession() {}

  /** It misses none, and is quick for a tenant that names no interface. */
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

  /** The port by which the stamped version lets packets in. Empty unless they follow each other. */
  static Optional<Integer> entranceOf(LiveSlice live, int numbered, int named) {
    if (live.rows().stream().noneMatch(row -> has(row.slice(), numbered))
        || live.rows().stream()
            .anyMatch(row -> has(row.slice(), numbered) && has(row.slice(), named))) {
      return Optional.empty();
    }
    return Optional.of(has(live.seenBy(live.stamp()), named) ? named : numbered);
  }

  private static boolean has(Slice slice, int port) {
    return slice.attachments().stream().anyMatch(each -> each.port() == port);
  }
}
