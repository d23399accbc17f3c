package dev.hitless.lab.command;

import dev.hitless.lab.dataplane.Dataplane;
import dev.hitless.lab.layout.Halls;
import dev.hitless.lab.layout.Shape;
import dev.hitless.lab.workload.Workload;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that say which processes a lab has. */
final class ShapeOptions {
  @Option(names = "--controllers", paramLabel = "N", description = "Default: 3.")
  private int controllers = 3;

  @Option(names = "--dataplane", paramLabel = "builtin|ovs", description = "Default: builtin.")
  private String dataplane = "builtin";

  @Option(
      names = "--switches-per-process",
      paramLabel = "N",
      description = "Their agents share another process. Default: 1 while memory allows.")
  private @Nullable Integer switchesPerProcess;

  @Option(
      names = "--hubs",
      paramLabel = "N",
      description = "How many each hall has. Default: 2 above 4,800 switches, and otherwise 0.")
  private @Nullable Integer hubs;

  @Option(
      names = "--halls",
      paramLabel = "N",
      description =
          "With hubs, for switches that the fabric puts in none. Default: one for each 2,400 switches.")
  private @Nullable Integer halls;

  private static OptionalInt ifGiven(@Nullable Integer number) {
    return number == null ? OptionalInt.empty() : OptionalInt.of(number);
  }

  Shape shape(Workload workload) {
    return new Shape(
        controllers,
        Dataplane.named(dataplane).toString(),
        ifGiven(switchesPerProcess),
        Dataplane.named(dataplane).edgePorts(workload),
        Halls.of(workload, ifGiven(hubs), ifGiven(halls)));
  }
}
