package dev.hitless.cli;

import dev.hitless.lab.deploy.Lab;
import dev.hitless.lab.process.Jvm;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Runs {@code hitless cluster upgrade} on a lab. The operator's command leaves a file, on which
 * this restarts that node as systemd would.
 */
final class OperatorsUpgrade {
  private static final int PAUSE_MS = 100;

  final List<String> restarted = new ArrayList<>();
  private final Lab lab;
  private final Path asked;

  OperatorsUpgrade(Lab lab, Path scratch) throws IOException {
    this.lab = lab;
    asked = Files.createDirectories(scratch.resolve("asked"));
  }

  /**
   * @param condition a shell command that must succeed for the node {@code $1} to be restarted
   * @param meanwhile is run again and again, between restarts
   */
  Finished to(Jvm jvm, String condition, Runnable meanwhile, String... options)
      throws IOException, InterruptedException {
    String command = condition + " && touch '" + asked + "'/\"$1\"";
    Stream<String> words =
        Stream.of(
            "cluster",
            "upgrade",
            "--timeout=5m",
            "--restart-controller=" + command,
            "--restart-hub=" + command,
            "--restart-agent=" + command,
            "--lab=" + lab.site().dir().root());
    String[] line = Stream.concat(words, Stream.of(options)).toArray(String[]::new);
    var upgrade = CompletableFuture.supplyAsync(() -> Finished.inProcess(line));
    while (!upgrade.isDone()) {
      for (String name : lab.controllers().names()) {
        if (isAskedFor(name)) {
          lab.site().supervisor().terminate(name).awaitDeath();
          lab.controllers().start(name, jvm);
        }
      }
      for (String name : lab.hubs().names()) {
        if (isAskedFor(name)) {
          lab.site().supervisor().terminate(name).awaitDeath();
          lab.hubs().start(name, jvm);
        }
      }
      for (String id : lab.site().layout().switchIds()) {
        if (isAskedFor(id)) {
          lab.agents().upgrade(List.of(id), jvm);
        }
      }
      meanwhile.run();
      Thread.sleep(PAUSE_MS);
    }
    return upgrade.join();
  }

  private boolean isAskedFor(String name) throws IOException {
    return Files.deleteIfExists(asked.resolve(name)) && restarted.add(name);
  }
}
