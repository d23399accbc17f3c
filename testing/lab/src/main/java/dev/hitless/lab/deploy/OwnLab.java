package dev.hitless.lab.deploy;

import dev.hitless.lab.dataplane.Dataplane;
import dev.hitless.lab.layout.Halls;
import dev.hitless.lab.layout.LabDir;
import dev.hitless.lab.layout.Layout;
import dev.hitless.lab.layout.Shape;
import dev.hitless.lab.layout.Site;
import dev.hitless.lab.process.Build;
import dev.hitless.lab.process.Jvm;
import dev.hitless.lab.process.Supervisor;
import dev.hitless.lab.workload.Workload;
import java.nio.file.Path;
import java.util.Map;
import java.util.OptionalInt;

/**
 * A prepared lab, of which its owner starts the parts that it wants. They all end when it is
 * closed.
 */
public final class OwnLab implements AutoCloseable {
  private static final int CONTROLLERS = 3;

  private final Lab lab;
  private final Teardown teardown;

  public OwnLab(Path folder, Workload workload, Dataplane dataplane) {
    this(folder, workload, dataplane, 1);
  }

  public OwnLab(Path folder, Workload workload, Dataplane dataplane, int switchesPerProcess) {
    this(folder, workload, dataplane, switchesPerProcess, Halls.NONE);
  }

  public OwnLab(
      Path folder, Workload workload, Dataplane dataplane, int switchesPerProcess, Halls halls) {
    var dir = new LabDir(folder);
    Layout layout =
        new Shape(
                CONTROLLERS,
                dataplane.toString(),
                OptionalInt.of(switchesPerProcess),
                dataplane.edgePorts(workload),
                halls)
            .onThisMachine(dir, workload.fabric());
    Preparation.prepare(dir, layout, workload);
    var supervisor = new Supervisor(dir.root(), Supervisor.Lifetime.BOUND);
    var jvm = new Jvm(Build.current(), false, Map.of());
    var site = new Site(dir, layout, workload.fabric(), supervisor, jvm);
    teardown = new Teardown(site);
    lab = Lab.at(site, Routes.DIRECT);
  }

  public Lab lab() {
    return lab;
  }

  @Override
  public void close() {
    teardown.close();
  }
}
