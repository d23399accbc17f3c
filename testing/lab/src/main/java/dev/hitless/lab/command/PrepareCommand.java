package dev.hitless.lab.command;

import dev.hitless.lab.deploy.Lab;
import dev.hitless.lab.deploy.Preparation;
import dev.hitless.lab.deploy.Routes;
import dev.hitless.lab.layout.LabDir;
import dev.hitless.lab.layout.Layout;
import dev.hitless.lab.layout.Shape;
import dev.hitless.lab.layout.Site;
import dev.hitless.lab.process.Build;
import dev.hitless.lab.process.Jvm;
import dev.hitless.lab.process.Supervisor;
import dev.hitless.lab.process.Supervisor.Lifetime;
import dev.hitless.lab.workload.Workload;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "prepare",
    description = "Write the layout, certificates and lab.json of a lab on several hosts.",
    mixinStandardHelpOptions = true)
final class PrepareCommand extends LabStep {
  @Option(names = "--dir", required = true, paramLabel = "DIR", description = "The lab's folder.")
  private Path root;

  @Option(names = "--workload", required = true, paramLabel = "W", description = "Its folder.")
  private Path workloadDir;

  @Option(
      names = "--controller-hosts",
      required = true,
      split = ",",
      paramLabel = "HOST",
      description = "One for each controller.")
  private List<String> controllerHosts;

  @Option(
      names = "--switch-hosts",
      required = true,
      split = ",",
      paramLabel = "HOST",
      description = "They share the switches and their agents.")
  private List<String> switchHosts;

  @Option(
      names = "--hub-hosts",
      split = ",",
      paramLabel = "HOST",
      description = "They share the hubs. Default: the hosts of each hall's switches.")
  private List<String> hubHosts = new ArrayList<>();

  @Option(names = "--first-port", paramLabel = "PORT", description = "Default: 7100.")
  private int firstPort = 7100;

  @Mixin private ShapeOptions shape;

  @Override
  boolean perform() {
    Workload workload = Workload.in(workloadDir);
    var dir = new LabDir(root);
    var hosts = new Shape.Hosts(controllerHosts, switchHosts, hubHosts, firstPort);
    Layout layout = shape.shape(workload).across(hosts, workload.fabric());
    Preparation.prepare(dir, layout, workload);
    var supervisor = new Supervisor(dir.root(), Lifetime.DETACHED);
    var jvm = new Jvm(Build.current(), false, Map.of());
    Lab.at(new Site(dir, layout, workload.fabric(), supervisor, jvm), Routes.DIRECT)
        .describe()
        .write(dir.labFile());
    System.out.println(
        "Copy " + root + " to each host, and there: hitless lab start --dir DIR HOST");
    System.out.println("Then, on any of them: hitless lab run --attach DIR/lab.json ...");
    return true;
  }
}
