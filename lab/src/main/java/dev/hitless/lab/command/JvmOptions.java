package dev.hitless.lab.command;

import dev.hitless.checker.model.Fabric;
import dev.hitless.lab.layout.LabDir;
import dev.hitless.lab.layout.Layout;
import dev.hitless.lab.layout.Site;
import dev.hitless.lab.process.Build;
import dev.hitless.lab.process.Jvm;
import dev.hitless.lab.process.Role;
import dev.hitless.lab.process.Supervisor;
import dev.hitless.lab.process.Supervisor.Lifetime;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that say how a lab's processes are started. */
final class JvmOptions {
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

  Site site(LabDir dir, Layout layout, Fabric fabric, Lifetime lifetime) {
    var jvm =
        new Jvm(
            classPath == null ? Build.current() : Build.of(classPath),
            Map.of(
                Role.CONTROLLER,
                controllerFlags,
                Role.AGENT,
                agentFlags,
                Role.SWITCH,
                switchFlags));
    return new Site(dir, layout, fabric, new Supervisor(dir.root(), lifetime), jvm);
  }
}
