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
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/** Reads and writes the API's form of the fabric, which docs/formats.md describes. */
public final class FabricSpecs {
  private FabricSpecs() {}

  /** Throws {@link InvalidPolicyException}, naming the item, if it makes no sense. */
  public static Fabric read(FabricSpec spec) {
    return readOver(Fabric.EMPTY, spec);
  }

  /**
   * Likewise, to replace that fabric. A switch whose hall is left out keeps it, or a tool that
   * knows of no halls would cut every agent off from its hubs.
   */
  public static Fabric readOver(Fabric before, FabricSpec spec) {
    var fabric = new Fabric.Builder();
    var ids = new HashMap<String, SwitchId>();
    Function<String, SwitchId> shared = name -> ids.computeIfAbsent(name, SwitchId::new);
    for (SwitchSpec each : spec.getSwitchesList()) {
      SwitchId id = shared.apply(each.getId());
      fabric.add(id, each.getCapacity(), each.getDraining(), datapathOf(each));
      fabric.setHall(
          id,
          each.hasHall() ? each.getHall() : before.find(id).map(Fabric.Switch::hall).orElse(""));
    }
    spec.getLinksList().forEach(link -> add(link, fabric, shared));
    return fabric.build();
  }

  static DatapathId datapathOf(SwitchSpec spec) {
    return spec.hasDatapathId() ? DatapathId.parse(spec.getDatapathId()) : DatapathId.NONE;
  }

  static void add(LinkSpec link, Fabric.Builder to, Function<String, SwitchId> ids) {
    to.link(read(link.getA(), ids), read(link.getB(), ids), link.getDraining());
  }

  public static Port port(PortSpec port) {
    return read(port, SwitchId::new);
  }

  static Port read(PortSpec port, Function<String, SwitchId> ids) {
    return new Port(ids.apply(port.getSwitch()), port.getPort());
  }

  public static FabricSpec write(Fabric fabric) {
    return write(fabric.switches());
  }

  /** Those switches, each with the links that a whole fabric lists under it. */
  public static FabricSpec write(List<Fabric.Switch> switches) {
    var spec = FabricSpec.newBuilder();
    for (Fabric.Switch each : switches) {
      spec.addSwitches(write(each));
      each.links()
          .forEach((port, end) -> writeOnce(each.id(), port, end).ifPresent(spec::addLinks));
    }
    return spec.build();
  }

  /** The same from either end. */
  public static LinkSpec write(Port end, Fabric.LinkEnd link) {
    return writeOnce(end.switchId(), end.number(), link)
        .orElseGet(() -> write(link.peer(), new Fabric.LinkEnd(end, link.draining())));
  }

  /** Empty at the later of the link's two ends. */
  static Optional<LinkSpec> writeOnce(SwitchId from, int port, Fabric.LinkEnd end) {
    int order = from.compareTo(end.peer().switchId());
    return order < 0 || (order == 0 && port < end.peer().number())
        ? Optional.of(
            LinkSpec.newBuilder()
                .setA(write(new Port(from, port)))
                .setB(write(end.peer()))
                .setDraining(end.draining())
                .build())
        : Optional.empty();
  }

  public static SwitchSpec.Builder write(Fabric.Switch each) {
    var spec =
        SwitchSpec.newBuilder()
            .setId(each.id().value())
            .setCapacity(each.capacity())
            .setDraining(each.draining());
    if (!each.hall().isEmpty()) {
      spec.setHall(each.hall());
    }
    return each.datapath().equals(DatapathId.NONE)
        ? spec
        : spec.setDatapathId(each.datapath().toString());
  }

  private static PortSpec write(Port port) {
    return PortSpec.newBuilder().setSwitch(port.switchId().value()).setPort(port.number()).build();
  }
}
