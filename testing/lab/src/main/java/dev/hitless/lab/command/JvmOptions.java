package dev.hitless.lab.command;

import dev.hitless.checker.model.Fabric;
import dev.hitless.lab.layout.LabDir;
import dev.hitless.lab.layout.Layout;
import dev.hitless.lab.layout.Site;
import dev.hitless.lab.process.Build;
import dev.hitless.lab.process.Cores;
import dev.hitless.lab.process.Jvm;
import dev.hitless.lab.process.Role;
import dev.hitless.lab.process.StartCaches;
import dev.hitless.lab.process.Supervisor;
import dev.hitless.lab.process.Supervisor.Lifetime;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that say how a lab's processes are started. */
final class JvmOptions {
  private static final String KEEP_OPTION = "--keep-history-ms=";

  @Option(
      names = "--class-path",
      paramLabel = "PATH",
      description = "Start another build, such as 'other/cli/target/lib/*'.")
  private @Nullable String classPath;

  @Option(names = "--controller-jvm", paramLabel = "FLAG", description = "An extra JVM flag.")
  private List<String> controllerFlags = new ArrayList<>();

  @Option(names = "--agent-jvm", paramLabel = "FLAG", description = "An extra JVM flag.")
  private List<String> agentFlags = new ArrayList<>();

  @Option(names = "--switch-jvm", paramLabel = "FLAG", description = "An extra JVM flag.")
  private List<String> switchFlags = new ArrayList<>();

  @Option(
      names = "--controller-option",
      paramLabel = "OPTION",
      description = "An extra option of 'hitless controller'.")
  private List<String> controllerOptions = new ArrayList<>();

  @Option(
      names = "--controller-cores",
      paramLabel = "N",
      description = "Keep so many cores for the controllers, and run all else on the others.")
  private @Nullable Integer controllerCores;

  @Option(
      names = "--aot",
      negatable = true,
      defaultValue = "true",
      fallbackValue = "true",
      description = "Use start-up caches, as a release does. They are made once for each build.")
  private boolean cached = true;

  /** Another build, made ready to be started as this site's is. */
  static Build build(String classPath, Site site) {
    Build build = Build.of(classPath);
    return site.jvm().cached() ? StartCaches.addTo(build) : build;
  }

  /** How long the controllers must know a request id: a day, unless they are told otherwise. */
  Duration remembered() {
    return controllerOptions.stream()
        .filter(option -> option.startsWith(KEEP_OPTION))
        .map(option -> Duration.ofMillis(Long.parseLong(option.substring(KEEP_OPTION.length()))))
        .findAny()
        .orElse(Duration.ofDays(1));
  }

  Site site(LabDir dir, Layout layout, Fabric fabric, Lifetime lifetime) {
    Build build = classPath == null ? Build.current() : Build.of(classPath);
    var jvm =
        new Jvm(
            cached ? StartCaches.addTo(build) : build,
            cached,
            Map.of(
                Role.CONTROLLER, controllerFlags, Role.AGENT, agentFlags, Role.SWITCH, switchFlags),
            controllerOptions,
            controllerCores == null ? List.of() : Cores.vacate(controllerCores).launcher());
    return new Site(dir, layout, fabric, new Supervisor(dir.root(), lifetime), jvm);
  }
}
