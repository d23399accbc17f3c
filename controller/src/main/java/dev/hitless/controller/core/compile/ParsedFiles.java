package dev.hitless.controller.core.compile;

import com.google.protobuf.ByteString;
import dev.hitless.network.source.EditableFile;
import dev.hitless.policy.TenantId;
import java.util.LinkedHashMap;
import java.util.Optional;
import java.util.SequencedMap;

/**
 * The large files that have been edited lately, by their digests, so that the next edit needn't
 * read them again. It only saves work, and any thread may use it.
 */
public final class ParsedFiles {
  /** A smaller file is read as quickly as it is looked up and put together. */
  private static final int FEWEST_CHARACTERS = 2 << 10;

  /** About a hundred megabytes of memory. */
  private static final long MOST_CHARACTERS = 16 << 20;

  /** A wave may end at any of a job's drafts. They share nearly all of their memory. */
  private static final int MOST_DRAFTS = 40;

  private static final class Drafts {
    final SequencedMap<ByteString, EditableFile> byDigest = new LinkedHashMap<>();
    int characters;
  }

  private final SequencedMap<TenantId, Drafts> byTenant = new LinkedHashMap<>();
  private long characters;

  /** It then counts as the newest, so that no number of dry runs pushes out the present file. */
  synchronized Optional<EditableFile> find(TenantId tenant, ByteString digest) {
    Drafts drafts = byTenant.get(tenant);
    if (drafts == null || !(drafts.byDigest.get(digest) instanceof EditableFile file)) {
      return Optional.empty();
    }
    drafts.byDigest.putLast(digest, file);
    return Optional.of(file);
  }

  synchronized void add(TenantId tenant, ByteString digest, EditableFile file) {
    int length = file.text().length();
    if (length < FEWEST_CHARACTERS) {
      return;
    }
    Drafts drafts = byTenant.getOrDefault(tenant, new Drafts());
    byTenant.putLast(tenant, drafts);
    drafts.byDigest.putLast(digest, file);
    if (drafts.byDigest.size() > MOST_DRAFTS) {
      drafts.byDigest.pollFirstEntry();
    }
    characters += length - drafts.characters;
    drafts.characters = length;
    while (characters > MOST_CHARACTERS) {
      characters -= byTenant.pollFirstEntry().getValue().characters;
    }
  }
}
