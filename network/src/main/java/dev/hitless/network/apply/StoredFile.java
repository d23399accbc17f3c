package dev.hitless.network.apply;

import dev.hitless.network.source.NetworkReader;
import java.util.Iterator;
import java.util.OptionalInt;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * The last network file that a tenant was committed with. Other changes leave it in place.
 *
 * @param version 0, with no text, if the history has none
 */
public record StoredFile(int version, String text) {
  /** A version in a tenant's history. */
  public record Past(int version, OptionalInt rollbackTo, Supplier<String> source) {}

  /**
   * Passes over the versions that a rollback undid, and reads no further than it must.
   *
   * @param newestFirst from the version whose file is sought
   */
  public static StoredFile lastIn(String tenant, Stream<Past> newestFirst) {
    int ancestor = Integer.MAX_VALUE;
    for (Iterator<Past> history = newestFirst.iterator(); history.hasNext(); ) {
      Past each = history.next();
      if (each.version() <= ancestor) {
        String source = each.source().get();
        if (!source.isEmpty() && NetworkReader.isNetworkOf(tenant, source)) {
          return new StoredFile(each.version(), source);
        }
        ancestor = each.rollbackTo().orElse(each.version());
      }
    }
    return new StoredFile(0, "");
  }
}
