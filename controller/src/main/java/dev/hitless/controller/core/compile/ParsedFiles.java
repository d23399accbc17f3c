package dev.hitless.controller.core.compile;

import com.google.protobuf.ByteString;
import dev.hitless.network.source.EditableFile;
import dev.hitless.policy.TenantId;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;

/**
 * The large files that have been edited lately, by their digests, so that the next edit needn't
 * read them again. It only saves work, and any thread may use it.
 */
public final class ParsedFiles {
  /** A smaller file is read as quickly as it is looked up and put together. */
  private static final int FEWEST_CHARACTERS = 2 << 10;

  private static final long MOST_BYTES = 192 << 20;

  /** A wave may end at any of a job's drafts. Those of machines share most of their memory. */
  private static final int MOST_DRAFTS = 40;

  /** The tenant's present file and the draft that was made of it may take more than this. */
  private static final long MOST_BYTES_OF_A_TENANT = MOST_BYTES / 4;

  /**
   * @param base the number of the draft that it was compared with
   * @param ownBytes what it doesn't share with that one
   */
  private record Draft(EditableFile file, long number, long bytes, long base, long ownBytes) {}

  private static final class Drafts {
    final SequencedMap<ByteString, Draft> byDigest = new LinkedHashMap<>();

    /** As last counted. */
    long bytes;

    long count() {
      var numbers = new HashSet<Long>();
      byDigest.values().forEach(each -> numbers.add(each.number()));
      bytes =
          byDigest.values().stream()
              .mapToLong(each -> numbers.contains(each.base()) ? each.ownBytes() : each.bytes())
              .sum();
      return bytes;
    }
  }

  private final SequencedMap<TenantId, Drafts> byTenant = new LinkedHashMap<>();
  private long bytes;
  private long lastNumber;

  /** It then counts as the newest, so that no number of dry runs pushes out the present file. */
  synchronized Optional<EditableFile> find(TenantId tenant, ByteString digest) {
    Drafts drafts = byTenant.get(tenant);
    if (drafts == null || !(drafts.byDigest.get(digest) instanceof Draft draft)) {
      return Optional.empty();
    }
    drafts.byDigest.putLast(digest, draft);
    return Optional.of(draft.file());
  }

  /** It is taken to be made of the tenant's newest, and counts whole if it is not. */
  void add(TenantId tenant, ByteString digest, EditableFile file) {
    if (file.text().length() >= FEWEST_CHARACTERS) {
      // Measuring a large file takes too long for a lock that the deciding thread needs too.
      Optional<Draft> base = newestOf(tenant);
      long whole = file.bytes();
      long own = base.map(each -> Math.min(whole, file.bytesBeside(each.file()))).orElse(whole);
      keep(tenant, digest, new Draft(file, nextNumber(), whole, numberOf(base), own));
    }
  }

  private static long numberOf(Optional<Draft> draft) {
    return draft.map(Draft::number).orElse(0L);
  }

  private synchronized long nextNumber() {
    return ++lastNumber;
  }

  private synchronized Optional<Draft> newestOf(TenantId tenant) {
    return Optional.ofNullable(byTenant.get(tenant))
        .map(drafts -> drafts.byDigest.lastEntry())
        .map(Map.Entry::getValue);
  }

  private synchronized void keep(TenantId tenant, ByteString digest, Draft draft) {
    Drafts drafts = byTenant.getOrDefault(tenant, new Drafts());
    byTenant.putLast(tenant, drafts);
    bytes -= drafts.bytes;
    drafts.byDigest.putLast(digest, draft);
    while (drafts.byDigest.size() > MOST_DRAFTS
        || (drafts.byDigest.size() > 2 && drafts.count() > MOST_BYTES_OF_A_TENANT)) {
      drafts.byDigest.pollFirstEntry();
    }
    bytes += drafts.count();
    while (bytes > MOST_BYTES) {
      bytes -= byTenant.pollFirstEntry().getValue().bytes;
    }
  }
}
