package dev.hitless.ledger.raft;

import dev.hitless.ledger.store.RocksStore;
import java.nio.file.Path;

/**
 * Makes checkpoints that can't pass for earlier ones. A manifest is a log of the store's states, so
 * one that is cut short opens as an earlier state. Opening the store begins a new manifest, whose
 * first state is the present one.
 */
final class Checkpoints {
  private Checkpoints() {}

  /** A second checkpoint, inside the first. The caller deletes what is left of that. */
  static Path withoutEarlierStates(Path draft) {
    // Otherwise a damaged manifest would be rewritten as a sound one of an earlier state.
    try (var taken = RocksStore.inspect(draft)) {
      taken.verifyManifest();
    }
    Path rewritten = draft.resolve("rewritten");
    try (var reopened = RocksStore.open(draft)) {
      reopened.checkpoint(rewritten);
    }
    return rewritten;
  }
}
