package dev.hitless.lab.deploy;

import dev.hitless.lab.Parallel;
import dev.hitless.lab.Progress;
import dev.hitless.lab.dataplane.Dataplane;
import dev.hitless.lab.dataplane.Switches;
import dev.hitless.lab.layout.LabFile;
import dev.hitless.lab.layout.Layout;
import dev.hitless.lab.layout.Layout.ControllerSite;
import dev.hitless.lab.layout.Layout.SwitchGroup;
import dev.hitless.lab.layout.Site;
import dev.hitless.lab.process.Pid;
import dev.hitless.trust.AdminToken;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The processes of one lab. */
public record Lab(Site site, Controllers controllers, Hubs hubs, Switches switches, Agents agents) {
  public static Lab at(Site site, Routes routes) {
    Switches switches = Dataplane.named(site.layout().dataplane()).switches(site, routes.cables());
    return new Lab(
        site,
        new Controllers(site, routes),
        new Hubs(site, routes),
        switches,
        new Agents(site, switches, routes));
  }

  /** Starts a lab that lies wholly on this machine, and returns once its controllers are ready. */
  public LabFile start() {
    startShareOf(Layout.LOOPBACK);
    try (var progress = new Progress("Awaiting controllers", controllers.names().size())) {
      controllers.found();
      Parallel.forEach(
          controllers.names(),
          controllers.names().size(),
          name -> {
            controllers.awaitReady(name);
            progress.advance(1);
          });
    }
    return describe();
  }

  /** Starts the processes that the layout gives this host, and returns how many. */
  public int startShareOf(String host) {
    Layout layout = site.layout();
    List<ControllerSite> own =
        layout.controllers().stream().filter(one -> one.host().equals(host)).toList();
    own.forEach(one -> controllers.start(one.name(), site.jvm()));
    List<Layout.HubSite> ownHubs =
        layout.hubs().stream().filter(hub -> hub.host().equals(host)).toList();
    ownHubs.forEach(hub -> hubs.start(hub.name(), site.jvm()));
    List<SwitchGroup> groups =
        layout.groups().stream().filter(group -> group.host().equals(host)).toList();
    if (!groups.isEmpty()) {
      switches.start(groups);
      agents.start(groups);
      WitnessServers.start(site, host);
    }
    return own.size() + ownHubs.size() + 2 * groups.size();
  }

  public LabFile describe() {
    Layout layout = site.layout();
    List<LabFile.Controller> controllerEntries = new ArrayList<>();
    for (ControllerSite one : layout.controllers()) {
      Long pid = number(site.supervisor().find(one.name()));
      controllerEntries.add(new LabFile.Controller(one.name(), pid, one.url()));
    }
    List<LabFile.Switch> switchEntries = new ArrayList<>();
    for (SwitchGroup group : layout.groups()) {
      for (String id : group.switches()) {
        switchEntries.add(
            new LabFile.Switch(
                id,
                number(switches.pid(id)),
                number(agents.pid(id)),
                switches.openflow(id),
                switches.frames(id),
                layout.edgePortsOf(id),
                group.hall()));
      }
    }
    return new LabFile(
        controllerEntries,
        layout.hubs().stream()
            .map(
                hub ->
                    new LabFile.Hub(
                        hub.name(), number(site.supervisor().find(hub.name())), hub.hall()))
            .toList(),
        switchEntries,
        site.dir().ca().toString(),
        AdminToken.read(site.dir().certificates()),
        layout.dataplane());
  }

  private static @Nullable Long number(Optional<Pid> pid) {
    return pid.map(Pid::number).orElse(null);
  }
}
