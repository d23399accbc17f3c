package dev.hitless.cli.admin;

import dev.hitless.cli.output.ProgressLine;
import dev.hitless.client.HitlessClient;
import dev.hitless.ledger.raft.BackupFile;
import dev.hitless.trust.PrivateFiles;
import dev.hitless.wire.api.BackupPiece;
import dev.hitless.wire.api.DiscardBackupRequest;
import dev.hitless.wire.api.Notice;
import dev.hitless.wire.api.OperatorGrpc;
import dev.hitless.wire.api.ReadBackupRequest;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Function;
import java.util.zip.Deflater;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;

/** Brings a backup from the controller that made it, which is at the client's one address. */
record BackupFetch(HitlessClient controller, String maker, String name, ProgressLine progress) {
  /** The file gets its name only once it is verified. The controller's copy goes in any case. */
  Path saveIn(Path folder, Function<String, Path> fileForHistory) throws IOException {
    Path draft = folder.resolve("." + name);
    var discard = DiscardBackupRequest.newBuilder().setController(maker).setName(name);
    try {
      download(Files.createFile(draft, PrivateFiles.FILE));
      progress.showNowAndThen("verifying");
      Path file = fileForHistory.apply(BackupFile.verify(draft, folder));
      BackupFile.publish(draft, file);
      discard.setFetched(true);
      return file;
    } finally {
      progress.show("");
      // Should this fail, the controller's next backup deletes it.
      controller
          .call(OperatorGrpc.getDiscardBackupMethod(), discard.build())
          .exceptionally(_ -> Notice.getDefaultInstance())
          .join();
      Files.deleteIfExists(draft);
    }
  }

  private void download(Path draft) throws IOException {
    try (var zip =
        new ZipOutputStream(new BufferedOutputStream(Files.newOutputStream(draft), 1 << 20))) {
      zip.setLevel(Deflater.NO_COMPRESSION);
      long done = 0;
      int files = 1;
      for (int index = 0; index < files; index++) {
        BackupPiece piece = read(index, 0);
        files = piece.getFileCount();
        zip.putNextEntry(new ZipEntry(piece.getFileName()));
        for (int next = 1; !piece.getData().isEmpty(); next++) {
          piece.getData().writeTo(zip);
          done += piece.getData().size();
          progress.showNowAndThen(
              "fetched %,d of %,d MiB".formatted(done >> 20, piece.getTotalMib()));
          piece = read(index, next);
        }
      }
    }
  }

  private BackupPiece read(int file, int piece) {
    var request =
        ReadBackupRequest.newBuilder()
            .setController(maker)
            .setName(name)
            .setFile(file)
            .setPiece(piece);
    return controller.call(OperatorGrpc.getReadBackupMethod(), request.build()).join();
  }
}
