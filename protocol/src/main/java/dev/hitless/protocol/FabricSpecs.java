package dev.hitless.protocol;

import dev.hitless.policy.DatapathId;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.Port;
import dev.hitless.policy.SwitchId;
import dev.hitless.wire.api.FabricSpec;
import dev.hitless.wire.api.LinkSpec;
import dev.hitless.wire.api.PortSpec;
import dev.hitless.wire.api.SwitchSpec;
import java.util.HashMap;
import java.util.Map;

/** Reads and writes the API's form of the fabric, which docs/formats.md describes. */
public final class FabricSpecs {
  private FabricSpecs() {}

  /** Throws {@link InvalidPolicyException}, naming the item, if it makes no sense. */
  public static Fabric read(FabricSpec spec) {
    var fabric = new Fabric.Builder();
    var ids = new HashMap<String, SwitchId>();
    for (SwitchSpec each : spec.getSwitchesList()) {
      fabric.add(
          ids.computeIfAbsent(each.getId(), SwitchId::new),
          each.getCapacity(),
          each.getDraining(),
          each.hasDatapathId() ? DatapathId.parse(each.getDatapathId()) : DatapathId.NONE);
    }
    for (LinkSpec link : spec.getLinksList()) {
      fabric.link(read(link.getA(), ids), read(link.getB(), ids), link.getDraining());
    }
    return fabric.build();
  }

  private static Port read(PortSpec port, Map<String, SwitchId> ids) {
    return new Port(ids.computeIfAbsent(port.getSwitch(), SwitchId::new), port.getPort());
  }

  public static FabricSpec write(Fabric fabric) {
    var spec = FabricSpec.newBuilder();
    for (Fabric.Switch each : fabric.switches()) {
      spec.addSwitches(write(each));
      each.links()
          .forEach(
              (port, end) -> {
                int order = each.id().compareTo(end.peer().switchId());
                if (order < 0 || (order == 0 && port < end.peer().number())) {
                  spec.addLinks(
                      LinkSpec.newBuilder()
                          .setA(write(new Port(each.id(), port)))
                          .setB(write(end.peer()))
                          .setDraining(end.draining()));
                }
              });
    }
    return spec.build();
  }

  private static SwitchSpec.Builder write(Fabric.Switch each) {
    var spec =
        SwitchSpec.newBuilder()
            .setId(each.id().value())
            .setCapacity(each.capacity())
            .setDraining(each.draining());
    return each.datapath().equals(DatapathId.NONE)
        ? spec
        : spec.setDatapathId(each.datapath().toString());
  }

  private static PortSpec write(Port port) {
    return PortSpec.newBuilder().setSwitch(port.switchId().value()).setPort(port.number()).build();
  }
}
