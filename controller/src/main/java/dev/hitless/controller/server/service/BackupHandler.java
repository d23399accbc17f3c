package dev.hitless.controller.server.service;

import dev.hitless.controller.server.api.LargeResponseLimit;
import dev.hitless.controller.server.api.ProblemException;
import dev.hitless.controller.server.loop.CoreQueries;
import dev.hitless.ledger.raft.BackupRefused;
import dev.hitless.wire.api.BackUpRequest;
import dev.hitless.wire.api.Backup;
import dev.hitless.wire.api.BackupPiece;
import dev.hitless.wire.api.DiscardBackupRequest;
import dev.hitless.wire.api.Notice;
import dev.hitless.wire.api.Problem;
import dev.hitless.wire.api.ReadBackupRequest;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.function.Supplier;

/** The calls that make a backup, hand it out and delete it. */
final class BackupHandler {
  private static final int MAX_ATTEMPTS_TO_RECORD = 5;
  private static final Duration PATIENCE = Duration.ofMinutes(10);

  private final ServiceContext parts;
  private final BackupFolder folder;

  BackupHandler(ServiceContext parts) {
    this.parts = parts;
    folder = new BackupFolder(parts.backups());
  }

  /** Two controllers may each write a copy for one request id. Only the first to finish stays. */
  Backup backUp(AdminCall call, BackUpRequest request) {
    var own = new ArrayList<Backup>();
    Supplier<Backup> attempt =
        () -> {
          if (own.isEmpty()) {
            own.add(write(request.getForFetching()));
          }
          return own.getFirst();
        };
    for (int left = MAX_ATTEMPTS_TO_RECORD; left > 0; left--) {
      try {
        Backup first = call.once(Backup.parser(), attempt);
        own.remove(first);
        own.forEach(BackupHandler::delete);
        return first;
      } catch (ProblemException e) {
        if (own.isEmpty() || e.problem().getReason() != Problem.Reason.UNKNOWN) {
          own.forEach(BackupHandler::delete);
          throw e;
        }
      }
    }
    // The copy is good, and a repeat would only fill the disk with more.
    return own.getFirst();
  }

  BackupPiece read(ReadBackupRequest request) {
    requireOwn(request.getController());
    LargeResponseLimit.awaitTurn();
    return folder.read(request.getName(), request.getFile(), request.getPiece());
  }

  Notice discard(DiscardBackupRequest request) {
    requireOwn(request.getController());
    folder.discard(request.getName(), request.getFetched());
    return Notice.getDefaultInstance();
  }

  private void requireOwn(String maker) {
    if (!maker.isEmpty() && !maker.equals(parts.self().value())) {
      throw ProblemException.askElsewhere(
          "this is %s, and another controller has that backup. Perhaps a proxy is in between"
              .formatted(parts.self()));
    }
  }

  private static void delete(Backup backup) {
    BackupFolder.delete(Path.of(backup.getDirectory()));
  }

  private Backup write(boolean forFetching) {
    Path directory;
    try {
      directory = folder.placeForNext(forFetching);
      CoreQueries.await(parts.log().backUp(directory), PATIENCE);
    } catch (BackupRefused | UncheckedIOException e) {
      throw new ProblemException(
          Problem.Reason.QUOTA, "on " + parts.self() + ", " + e.getMessage());
    }
    return Backup.newBuilder()
        .setController(parts.self().value())
        .setDirectory(directory.toString())
        .build();
  }
}
