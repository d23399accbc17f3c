package dev.hitless.cli.admin;

import dev.hitless.cli.output.ProgressLine;
import dev.hitless.cli.session.AdminCommand;
import dev.hitless.cli.session.CommandFailure;
import dev.hitless.client.HitlessClient;
import dev.hitless.ledger.raft.BackupFile;
import dev.hitless.wire.api.BackUpRequest;
import dev.hitless.wire.api.Backup;
import dev.hitless.wire.api.ClusterStatus;
import dev.hitless.wire.api.GetClusterRequest;
import dev.hitless.wire.api.OperatorGrpc;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "backup",
    description = {
      "Copy the ledger while commits go on.",
      "Without --to, the copy stays on the disk of the controller that answers."
    },
    footer = {
      "  hitless backup --to ledger.zip",
      "  hitless backup --to /var/backups/hitless --keep 48",
      "  hitless backup --verify ledger.zip"
    })
public final class BackupCommand extends AdminCommand implements Runnable {
  private static final Duration PATIENCE = Duration.ofMinutes(10);
  private static final Set<String> HOLDS_OF_A_GOOD_LEDGER = Set.of("OPERATOR", "RESTORING");

  @Option(
      names = "--to",
      paramLabel = "PATH",
      description = "Fetch it into this new file, or into this folder, and verify it.")
  private @Nullable String target;

  @Option(
      names = "--keep",
      paramLabel = "N",
      description = "Then delete all but the newest N of this cluster's backups in that folder.")
  private @Nullable Integer keep;

  @Option(
      names = "--verify",
      paramLabel = "FILE",
      description = "Only check that this backup would restore. It needs no cluster.")
  private @Nullable Path verified;

  @Override
  public void run() {
    if (keep != null
        && (keep < 1
            || target == null
            || (!Files.isDirectory(Path.of(target)) && !target.endsWith("/")))) {
      throw CommandFailure.notSent("--keep takes 1 or more, and needs --to with a folder");
    } else if (target != null && (verified != null || hasRequestId())) {
      throw CommandFailure.notSent(
          "--to goes with neither --verify nor --request-id. It is safe to repeat");
    }
    try {
      if (verified != null) {
        verify(verified);
      } else if (target != null) {
        fetch(target.endsWith("/") ? Files.createDirectories(Path.of(target)) : Path.of(target));
      } else {
        Backup backup =
            change(OperatorGrpc.getBackUpMethod(), BackUpRequest.getDefaultInstance(), PATIENCE);
        print(
            backup,
            () -> "Backed up to " + backup.getDirectory() + " on " + backup.getController());
      }
    } catch (IOException e) {
      throw CommandFailure.notSent(
          e instanceof FileSystemException ? e.toString() : String.valueOf(e.getMessage()));
    }
  }

  private void verify(Path file) throws IOException {
    if (!Files.isRegularFile(file)) {
      throw CommandFailure.notSent("there is no file " + file);
    }
    BackupFile.verify(file, Path.of(System.getenv().getOrDefault("TMPDIR", "/var/tmp")));
    print(Backup.newBuilder().setFile(file.toString()), () -> file + " is whole.");
  }

  private void fetch(Path to) throws IOException {
    boolean isFolder = Files.isDirectory(to);
    Path folder = isFolder ? to : to.toAbsolutePath().resolveSibling("");
    if (!isFolder && Files.exists(to)) {
      throw CommandFailure.notSent(to + " exists. Give a new name, or a folder");
    } else if (!Files.isWritable(folder)) {
      throw CommandFailure.notSent(folder + " is no folder that you can write to");
    }
    var earlier = isFolder ? EarlierBackups.in(folder) : new EarlierBackups(folder, List.of());
    if (keep != null) {
      earlier.deleteAbandonedDrafts();
    }
    session().atOneController(controller -> fetchFrom(controller, to, earlier));
  }

  private void fetchFrom(HitlessClient controller, Path to, EarlierBackups earlier)
      throws IOException {
    var request = BackUpRequest.newBuilder().setForFetching(true).build();
    Backup backup =
        session()
            .whileAnswering(
                controller, controller.call(OperatorGrpc.getBackUpMethod(), request, PATIENCE));
    String name = String.valueOf(Path.of(backup.getDirectory()).getFileName());
    String time = name.substring(0, name.indexOf('Z') + 1);
    boolean isSetApart = Files.isDirectory(to) && mayBeBehind(controller);
    Path file =
        new BackupFetch(controller, backup.getController(), name, new ProgressLine(err()))
            .saveIn(
                earlier.folder(),
                history ->
                    isSetApart
                        ? earlier.placeForHeld(time, history)
                        : Files.isDirectory(to) ? earlier.placeForNext(time, history) : to);
    if (isSetApart) {
      err()
          .println(
              "warning: the cluster is held or doesn't answer, and its ledger may lack commits that"
                  + " earlier backups have. So this one is named apart, and no backup was deleted");
    } else if (keep != null) {
      deleteOlder(controller, earlier, file, keep);
    }
    print(
        backup.toBuilder().clearDirectory().setFile(file.toString()),
        () -> "Backed up from %s to %s, and verified.".formatted(backup.getController(), file));
  }

  /**
   * Ask once the copy is made. If a hold has ended by then, an operator has accepted the ledger.
   */
  private static boolean mayBeBehind(HitlessClient controller) {
    return meetsOrIsUnknown(
        controller,
        status ->
            status.hasHold() && !HOLDS_OF_A_GOOD_LEDGER.contains(status.getHold().getCause()));
  }

  private static boolean meetsOrIsUnknown(HitlessClient controller, Predicate<ClusterStatus> test) {
    return controller
        .call(OperatorGrpc.getGetClusterMethod(), GetClusterRequest.getDefaultInstance())
        .handle((status, failure) -> failure != null || test.test(status))
        .join();
  }

  private void deleteOlder(HitlessClient controller, EarlierBackups earlier, Path newest, int kept)
      throws IOException {
    if (meetsOrIsUnknown(controller, ClusterStatus::hasHold)) {
      err().println("warning: no backup was deleted, since the cluster is held or doesn't answer");
      return;
    }
    int spared = earlier.deleteReplacedBy(newest, kept);
    if (spared > 0) {
      err()
          .printf(
              "warning: --keep leaves %d in %s that are of another cluster, from before a restore, of a held ledger, or unreadable. Delete those when you no longer need them%n",
              spared, earlier.folder());
    }
  }
}
