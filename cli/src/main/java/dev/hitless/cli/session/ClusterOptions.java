package dev.hitless.cli.session;

import static picocli.CommandLine.ScopeType.INHERIT;

import dev.hitless.client.ClientSettings;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/**
 * Finds the cluster. Flags come first, then the environment, then a lab's own file; but with {@code
 * --lab} the environment is ignored, so that a command meant for a lab never reaches production.
 */
final class ClusterOptions {
  static final int LAST_IN_HELP = 100;

  @Option(
      names = "--controller",
      scope = INHERIT,
      order = LAST_IN_HELP,
      paramLabel = "URL,...",
      description = "The controllers (or HITLESS_CONTROLLERS).")
  private @Nullable String controllers;

  @Option(
      names = "--ca",
      scope = INHERIT,
      order = LAST_IN_HELP,
      paramLabel = "FILE",
      description = "The authority to trust (or HITLESS_CA).")
  private @Nullable Path authority;

  @Option(
      names = "--token-file",
      scope = INHERIT,
      order = LAST_IN_HELP,
      paramLabel = "FILE",
      description = "Holds your token (or HITLESS_TOKEN_FILE, or HITLESS_TOKEN itself).")
  private @Nullable Path tokenFile;

  @Option(
      names = "--lab",
      scope = INHERIT,
      order = LAST_IN_HELP,
      paramLabel = "DIR",
      description = "A running lab, in place of those three (or HITLESS_LAB).")
  private @Nullable Path labFolder;

  Optional<Path> labFile(Map<String, String> environment) {
    Optional<Path> folder = Optional.ofNullable(labFolder);
    if (controllers(environment).isEmpty()) {
      folder = folder.or(() -> variable(environment, "HITLESS_LAB").map(Path::of));
    }
    return folder.map(ClusterOptions::fileIn);
  }

  ClientSettings settings(Map<String, String> environment) {
    Optional<LabAccess> lab = labFile(environment).map(LabAccess::read);
    List<String> addresses =
        controllers(environment)
            .map(list -> Stream.of(list.split(",")).map(String::strip).toList())
            .or(
                () ->
                    lab.map(
                        it -> it.controllers().stream().map(LabAccess.Controller::url).toList()))
            .orElseThrow(
                () ->
                    CommandFailure.notSent(
                        "which cluster? Give --controller or --lab, or set HITLESS_CONTROLLERS or"
                            + " HITLESS_LAB"));
    return new ClientSettings(
        addresses.stream()
            .map(at -> URI.create(at.contains("://") ? at : "https://" + at))
            .toList(),
        Optional.ofNullable(authority)
            .or(() -> variable(environment, "HITLESS_CA").map(Path::of))
            .or(() -> lab.map(LabAccess::ca).map(Path::of)),
        Optional.ofNullable(tokenFile)
            .or(() -> variable(environment, "HITLESS_TOKEN_FILE").map(Path::of))
            .map(TextFiles::read)
            .or(() -> variable(environment, "HITLESS_TOKEN"))
            .or(() -> lab.map(LabAccess::token)));
  }

  private Optional<String> controllers(Map<String, String> environment) {
    return Optional.ofNullable(controllers).or(() -> variable(environment, "HITLESS_CONTROLLERS"));
  }

  private Optional<String> variable(Map<String, String> environment, String name) {
    return Optional.ofNullable(environment.get(name))
        .filter(value -> labFolder == null && !value.isBlank());
  }

  private static Path fileIn(Path folder) {
    Path file = folder.resolve("lab.json");
    if (!Files.exists(file)) {
      throw CommandFailure.notSent(
          "no lab is up in %s. Start one: hitless lab up --dir %<s --workload W".formatted(folder));
    }
    return file;
  }
}
