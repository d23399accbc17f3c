package dev.hitless.lab.command;

import dev.hitless.lab.deploy.Lab;
import dev.hitless.lab.deploy.Preparation;
import dev.hitless.lab.deploy.Routes;
import dev.hitless.lab.deploy.Teardown;
import dev.hitless.lab.drive.Cluster;
import dev.hitless.lab.drive.Loader;
import dev.hitless.lab.fault.Equipment;
import dev.hitless.lab.fault.FaultClient;
import dev.hitless.lab.layout.LabDir;
import dev.hitless.lab.layout.LabFile;
import dev.hitless.lab.layout.Layout;
import dev.hitless.lab.layout.Site;
import dev.hitless.lab.process.Supervisor.Lifetime;
import dev.hitless.lab.workload.Workload;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "up",
    description = "Start controllers, agents and switches, load the tenants, and write lab.json.",
    mixinStandardHelpOptions = true)
final class UpCommand extends LabStep {
  @Option(names = "--dir", required = true, paramLabel = "DIR", description = "The lab's folder.")
  private Path root;

  @Option(names = "--workload", required = true, paramLabel = "W", description = "Its folder.")
  private Path workloadDir;

  @Mixin private ShapeOptions shape;
  @Mixin private SiteOptions sites;

  // Off by default. It lets 'lab fault' cut and slow any connection, and cut a disk's power. It is
  // off because relays put two more hops and the lab's own pauses into every commit; by how much
  // that slows one was not measured. Turn it on to inject faults that the workload doesn't name.
  // See journal/decisions/lab.md and journal/decisions/power-loss.md.
  @Option(
      names = "--relays",
      description =
          "Make the lab fit for every fault of 'lab fault': relays on the controllers' connections, disks that can lose power, and a copy of each disk. It is then slower.")
  private boolean relays;

  @Mixin private JvmOptions jvm;

  @Override
  boolean perform() {
    Workload workload = Workload.in(workloadDir);
    var dir = new LabDir(root);
    Layout layout =
        shape.shape(workload).onThisMachine(dir, workload.fabric()).spreadOver(sites.geography());
    relays |= layout.geography().sites() > 1;
    Preparation.prepare(dir, layout, workload);
    Site site = jvm.site(dir, layout, workload.fabric(), Lifetime.DETACHED);
    var planned = workload.faults().stream().map(Workload.Scheduled::fault).toList();
    Equipment equipment = Equipment.of(site.jvm(), relays, planned);
    equipment.write(dir);
    try (var teardown = new Teardown(site)) {
      Routes routes =
          relays ? new FaultClient(dir, site.supervisor()).startRelays() : Routes.DIRECT;
      Lab lab = Lab.at(site, routes);
      lab.controllers().use(equipment.disks());
      LabFile file = lab.start();
      try (var cluster = new Cluster(file)) {
        new Loader(cluster, (_, _) -> {}).load(workload);
      }
      lab.controllers().requireTestDisks();
      if (equipment.oldDisks()) {
        lab.controllers().keepOldDisks();
      }
      file.write(dir.labFile());
      teardown.cancel();
    }
    welcome(dir);
    return true;
  }

  static void welcome(LabDir dir) {
    LabFile file = LabFile.read(dir.labFile());
    System.out.printf(
        """

        The lab is up: %s
          Its page:    %s/#token=%s
          Look at it:  hitless status --lab %s
          Stop it:     hitless lab down --dir %4$s
        """,
        dir.labFile(), file.controllers().getFirst().url(), file.token(), dir.root());
  }
}
