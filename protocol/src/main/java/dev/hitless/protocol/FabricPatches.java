package dev.hitless.protocol;

import dev.hitless.policy.Fabric;
import dev.hitless.policy.SwitchId;
import dev.hitless.wire.api.LinkSpec;
import dev.hitless.wire.api.SwitchSpec;
import dev.hitless.wire.ledger.FabricPatch;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;

/** The difference between two fabrics, so that an edit costs the ledger only what it changes. */
public final class FabricPatches {
  private FabricPatches() {}

  public static FabricPatch between(Fabric before, Fabric after) {
    var patch = FabricPatch.newBuilder();
    List<SwitchId> differing = before.differingFrom(after);
    for (Fabric.Switch old : before.findAll(differing)) {
      if (after.find(old.id()).isEmpty()) {
        patch.addRemovedSwitches(old.id().value());
      }
      linksMissingFrom(after, old, patch::addRemovedLinks);
    }
    for (Fabric.Switch next : after.findAll(differing)) {
      var spec = FabricSpecs.write(next).build();
      if (before
          .find(next.id())
          .filter(old -> spec.equals(FabricSpecs.write(old).build()))
          .isEmpty()) {
        patch.addSwitches(spec);
      }
      linksMissingFrom(before, next, patch::addLinks);
    }
    return patch.build();
  }

  private static void linksMissingFrom(Fabric other, Fabric.Switch of, Consumer<LinkSpec> found) {
    Map<Integer, Fabric.LinkEnd> there =
        other
            .find(of.id())
            .<Map<Integer, Fabric.LinkEnd>>map(Fabric.Switch::links)
            .orElse(Map.of());
    of.links()
        .forEach(
            (port, end) -> {
              if (!end.equals(there.get(port))) {
                FabricSpecs.writeOnce(of.id(), port, end).ifPresent(found);
              }
            });
  }

  /** The switches that it doesn't touch are shared with the fabric before. */
  public static Fabric apply(Fabric before, FabricPatch patch) {
    Fabric.Builder fabric = before.toBuilder();
    var ids = new HashMap<String, SwitchId>();
    Function<String, SwitchId> shared = name -> ids.computeIfAbsent(name, SwitchId::new);
    patch
        .getRemovedLinksList()
        .forEach(link -> fabric.unlink(FabricSpecs.read(link.getA(), SwitchId::new)));
    patch.getRemovedSwitchesList().forEach(id -> fabric.remove(new SwitchId(id)));
    for (SwitchSpec each : patch.getSwitchesList()) {
      SwitchId id = shared.apply(each.getId());
      fabric.put(id, each.getCapacity(), each.getDraining(), FabricSpecs.datapathOf(each));
      fabric.setHall(id, each.getHall());
    }
    patch.getLinksList().forEach(link -> FabricSpecs.add(link, fabric, shared));
    return fabric.build();
  }
}
