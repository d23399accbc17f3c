package dev.hitless.controller.server.service;

import dev.hitless.controller.server.api.CallDeadline;
import dev.hitless.controller.server.api.ProblemException;
import dev.hitless.ledger.state.Ledger;
import dev.hitless.ledger.state.Ownership;
import dev.hitless.wire.ledger.LedgerRecord;
import dev.hitless.wire.ledger.OwnershipRecord;
import java.util.function.Function;
import java.util.function.Predicate;

/** Changes the ownership map for an operator, in competition with the shard balancers. */
final class OwnershipEdits {
  private static final int MAX_ATTEMPTS = 10;

  private OwnershipEdits() {}

  /** Returns once the map in the ledger is as wanted. */
  static void amend(
      ServiceContext parts,
      Predicate<Ownership> wanted,
      Function<Ownership, OwnershipRecord.Builder> next) {
    for (int attempt = 0; attempt < MAX_ATTEMPTS; attempt++) {
      Ownership ownership = parts.coreQueries().read(Ledger::ownership);
      if (wanted.test(ownership)) {
        return;
      }
      var record =
          LedgerRecord.newBuilder()
              .setAuthor(parts.self().value())
              .setTimeMs(System.currentTimeMillis())
              .setLevel(ownership.level())
              .setOwnership(next.apply(ownership));
      CallDeadline.requireInTime();
      parts.log().append(record.build().toByteArray());
    }
    throw ProblemException.askLater("shards are moving, and the map couldn't be changed");
  }
}
