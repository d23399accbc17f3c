package dev.hitless.cli.change;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Set;
import java.util.TreeSet;
import java.util.zip.CRC32;

/**
 * The request id that {@code apply} makes up if only some of its tenants need a commit. Nothing is
 * recorded for the unchanged ones, and a repeat must not undo their later commits. So the id ends
 * in a checksum of the names that it is for.
 */
final class PartialRunId {
  private PartialRunId() {}

  static String of(String uuid, Set<String> tenants) {
    var checksum = new CRC32();
    checksum.update(String.join("\n", new TreeSet<>(tenants)).getBytes(UTF_8));
    return "%s-for-%08x".formatted(uuid, checksum.getValue());
  }

  /** True for an id of any other form, which is for whatever it is given with. */
  static boolean isFor(String id, Set<String> tenants) {
    return !id.matches("[0-9a-f-]{36}-for-[0-9a-f]{8}") || id.endsWith(of("", tenants));
  }
}
