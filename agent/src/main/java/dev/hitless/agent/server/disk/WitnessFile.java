package dev.hitless.agent.server.disk;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import dev.hitless.agent.core.tables.InstalledTables;
import dev.hitless.wire.agent.Mark;
import dev.hitless.wire.agent.Order;
import dev.hitless.wire.agent.Witnessed;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * How much of the ledger's history this disk can speak for. It is not synced, since its loss only
 * leaves one witness fewer. Thread-safe, if only one thread changes it.
 */
public final class WitnessFile {
  private static final Logger log = LoggerFactory.getLogger(WitnessFile.class);

  private final Path folder;
  private final Path file;
  private volatile Witnessed witnessed = Witnessed.getDefaultInstance();

  /** Blocks while it reads the file. */
  WitnessFile(Path folder) {
    this.folder = folder;
    file = folder.resolve("witnessed");
    try {
      witnessed = Witnessed.parseFrom(Files.readAllBytes(file));
    } catch (NoSuchFileException _) {
      // The disk is new.
    } catch (IOException e) {
      log.warn("Can't read {}: {}", file, e.toString());
    }
  }

  public Witnessed get() {
    return witnessed;
  }

  public void raise(Mark latest, Executor disk) {
    if (InstalledTables.isNewer(latest, witnessed.getLatest())) {
      set(witnessed.toBuilder().setLatest(latest), disk);
    }
  }

  /** A release gives up the history that the switch has seen, and so the one that its agent has. */
  public void onOrder(Order order, Executor disk) {
    if (order.hasRelease() || (order.hasSurvey() && !witnessed.hasSince())) {
      Witnessed.Builder next = order.hasRelease() ? Witnessed.newBuilder() : witnessed.toBuilder();
      set(next.setSince(order.getMark()), disk);
    }
  }

  private void set(Witnessed.Builder next, Executor disk) {
    witnessed = next.build();
    disk.execute(this::save);
  }

  private synchronized void save() {
    // An old agent and its successor may both be writing.
    Path draft = folder.resolve("witnessed-" + ProcessHandle.current().pid());
    try {
      Files.createDirectories(folder);
      Files.move(Files.write(draft, witnessed.toByteArray()), file, ATOMIC_MOVE);
    } catch (IOException e) {
      log.warn("Can't write {}: {}", file, e.toString());
    }
  }
}
