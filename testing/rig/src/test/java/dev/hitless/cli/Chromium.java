package dev.hitless.cli;

import java.nio.file.Path;
import java.util.List;
import java.util.UUID;

/** A headless browser with a fresh profile. */
final class Chromium {
  private Chromium() {}

  /** The page once its scripts have run for a few seconds. Leaves a screenshot in target/. */
  static String render(String address, String screenshotName, Path scratch) {
    ProcessBuilder command =
        command(
            scratch.resolve(UUID.randomUUID().toString()),
            "--virtual-time-budget=3000",
            "--screenshot=" + Path.of("target", screenshotName + ".png").toAbsolutePath(),
            "--dump-dom",
            address);
    return Finished.run(command, scratch).succeeded();
  }

  static ProcessBuilder command(Path profile, String... more) {
    var command =
        new ProcessBuilder(
            "chromium",
            "--headless",
            "--no-sandbox",
            "--disable-gpu",
            "--disable-dev-shm-usage",
            "--disable-background-networking",
            "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
            "--ignore-certificate-errors",
            "--user-data-dir=" + profile,
            "--window-size=1300,1350");
    command.command().addAll(List.of(more));
    return command;
  }
}
