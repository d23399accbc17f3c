package dev.hitless.lab.deploy;

import dev.hitless.lab.LabException;
import dev.hitless.lab.layout.Layout;
import dev.hitless.lab.layout.Layout.ControllerSite;
import dev.hitless.lab.layout.Layout.HubSite;
import dev.hitless.lab.layout.Site;
import dev.hitless.lab.process.Jvm;
import dev.hitless.lab.process.Role;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** The lab's hubs. */
public final class Hubs {
  private final Site site;
  private final Routes routes;

  Hubs(Site site, Routes routes) {
    this.site = site;
    this.routes = routes;
  }

  public List<String> names() {
    return site.layout().hubs().stream().map(HubSite::name).toList();
  }

  /** Throws, and names those that there are, unless the lab has that hub. */
  public HubSite require(String name) {
    return site.layout().hubs().stream()
        .filter(hub -> hub.name().equals(name))
        .findFirst()
        .orElseThrow(
            () ->
                new LabException(
                    names().isEmpty()
                        ? "this lab has no hubs. Start it with --hubs 2"
                        : "there is no hub " + name + ", only " + names()));
  }

  public void start(String name, Jvm jvm) {
    HubSite hub = require(name);
    Optional<List<String>> detour = routes.detourFromHub(name);
    List<String> arguments = new ArrayList<>();
    arguments.add("hub");
    arguments.add("--name=" + name);
    arguments.add("--hall=" + hub.hall());
    arguments.add("--certificates=" + site.dir().certificates());
    arguments.add(
        "--listen="
            + (hub.host().equals(Layout.LOOPBACK) ? hub.host() : "0.0.0.0")
            + ":"
            + hub.port());
    detour
        .orElse(site.layout().controllers().stream().map(ControllerSite::agents).toList())
        .forEach(address -> arguments.add("--controller=" + address));
    detour.ifPresent(_ -> arguments.add("--only-these-controllers"));
    site.supervisor().start(name, jvm.command(Role.HUB, site.load(List.of()), arguments));
  }
}
