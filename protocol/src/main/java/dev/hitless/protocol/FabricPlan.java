package dev.hitless.protocol;

import dev.hitless.policy.Fabric;
import dev.hitless.policy.SwitchId;
import dev.hitless.wire.api.FabricSpec;
import dev.hitless.wire.api.LinkSpec;
import dev.hitless.wire.api.PortSpec;
import dev.hitless.wire.api.SwitchSpec;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** What replacing one fabric with another would add, change and remove. */
public record FabricPlan(Map<String, String> before, Map<String, String> after) {
  private static final String DRAINING = ", draining";
  private static final String HALL = ", hall ";

  public static FabricPlan between(Fabric before, Fabric after) {
    List<SwitchId> differing = before.differingFrom(after);
    return new FabricPlan(parts(before.findAll(differing)), parts(after.findAll(differing)));
  }

  /** The settings of each switch and link, by its name. */
  private static Map<String, String> parts(List<Fabric.Switch> switches) {
    FabricSpec spec = FabricSpecs.write(switches);
    var parts = new LinkedHashMap<String, String>();
    for (SwitchSpec each : spec.getSwitchesList()) {
      parts.put(
          "switch " + each.getId(),
          ", capacity "
              + each.getCapacity()
              + (each.hasDatapathId() ? ", datapath " + each.getDatapathId() : "")
              + (each.hasHall() ? HALL + each.getHall() : "")
              + (each.getDraining() ? DRAINING : ""));
    }
    for (LinkSpec each : spec.getLinksList()) {
      parts.put(
          "link " + name(each.getA()) + "=" + name(each.getB()),
          each.getDraining() ? DRAINING : "");
    }
    return parts;
  }

  /**
   * Whether it removes something, be it a hall, or ends a drain, as a file that is merely out of
   * date would.
   */
  public boolean undoesSomething() {
    return before.entrySet().stream()
        .anyMatch(
            old -> {
              String now = after.get(old.getKey());
              return now == null
                  || Stream.of(DRAINING, HALL)
                      .anyMatch(part -> old.getValue().contains(part) && !now.contains(part));
            });
  }

  public List<String> lines() {
    var lines = new ArrayList<String>();
    after.forEach(
        (name, now) -> {
          String old = before.get(name);
          if (old == null) {
            lines.add("+ " + name + now);
          } else if (!old.equals(now)) {
            lines.add(
                "~ %s%s (was %s)"
                    .formatted(name, now, old.isEmpty() ? "not draining" : old.substring(2)));
          }
        });
    before.keySet().stream()
        .filter(name -> !after.containsKey(name))
        .forEach(name -> lines.add("- " + name));
    return lines;
  }

  public static String name(PortSpec port) {
    return port.getSwitch() + ":" + port.getPort();
  }
}
