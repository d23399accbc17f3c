package dev.hitless.network.apply;

import dev.hitless.network.source.NetworkSearch;
import java.util.Iterator;
import java.util.OptionalInt;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * The last network file that a tenant was committed with. Other changes leave it in place.
 *
 * @param version 0, with no text, if the history has none
 * @param lastApplied the same text, unless the tenant has been emptied since, as by its deletion
 */
public record StoredFile(int version, String text, String lastApplied) {
  public StoredFile(int version, String text) {
    this(version, text, text);
  }

  /** A version in a tenant's history. */
  public record Past(
      int version, OptionalInt rollbackTo, Supplier<String> source, boolean isKnownAsNetwork) {
    public Past(int version, OptionalInt rollbackTo, Supplier<String> source) {
      this(version, rollbackTo, source, false);
    }
  }

  /**
   * Passes over the versions that a rollback undid, and reads no further than it must. A file
   * beyond the reach of a {@link NetworkSearch} is forgotten, like one that has left the history.
   *
   * @param newestFirst from the version whose file is sought
   */
  public static StoredFile lastIn(String tenant, Stream<Past> newestFirst) {
    var search = new NetworkSearch(tenant);
    int ancestor = Integer.MAX_VALUE;
    boolean wasEmptied = false;
    for (Iterator<Past> history = newestFirst.iterator();
        !search.isExhausted() && history.hasNext(); ) {
      Past each = history.next();
      if (each.version() <= ancestor) {
        String source = each.source().get();
        if (each.isKnownAsNetwork() || search.isNetwork(source)) {
          return wasEmptied
              ? new StoredFile(0, "", source)
              : new StoredFile(each.version(), source);
        }
        ancestor = each.rollbackTo().orElse(each.version());
        if (ancestor == 0) {
          wasEmptied = true;
          ancestor = each.version();
        }
      }
    }
    return new StoredFile(0, "");
  }
}
