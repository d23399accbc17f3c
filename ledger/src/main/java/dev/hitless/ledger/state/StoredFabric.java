package dev.hitless.ledger.state;

import com.google.protobuf.ByteString;
import dev.hitless.ledger.store.Store;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.SwitchId;
import dev.hitless.policy.SwitchLabels;
import dev.hitless.protocol.FabricSpecs;
import dev.hitless.wire.api.FabricSpec;
import dev.hitless.wire.api.LinkSpec;
import dev.hitless.wire.api.SwitchSpec;
import dev.hitless.wire.ledger.FabricPatch;
import dev.hitless.wire.ledger.StoredLabels;
import java.util.BitSet;
import java.util.List;

/** The fabric in the store, with a key for each switch and each link. */
final class StoredFabric {
  private StoredFabric() {}

  static Fabric load(Store store) {
    var spec = FabricSpec.newBuilder();
    store.scan(
        Keys.SWITCHES,
        Keys.end(Keys.SWITCHES),
        (_, value) -> {
          spec.addSwitches(Keys.parse(SwitchSpec.parser(), value));
          return true;
        });
    store.scan(
        Keys.LINKS,
        Keys.end(Keys.LINKS),
        (_, value) -> {
          spec.addLinks(Keys.parse(LinkSpec.parser(), value));
          return true;
        });
    Fabric fabric = FabricSpecs.read(spec.build());
    StoredLabels stored = Keys.parse(StoredLabels.parser(), store.get(Keys.LABELS));
    List<SwitchId> labelled = stored.getSwitchesList().stream().map(SwitchId::new).toList();
    return labelled.isEmpty()
        ? fabric
        : fabric.labelled(
            new SwitchLabels(labelled, BitSet.valueOf(stored.getTargets().toByteArray())));
  }

  static void save(Store store, SwitchLabels labels) {
    var stored =
        StoredLabels.newBuilder().setTargets(ByteString.copyFrom(labels.targets().toByteArray()));
    labels.names().forEach(id -> stored.addSwitches(id.value()));
    store.put(Keys.LABELS, stored.build().toByteArray());
  }

  static void save(Store store, FabricPatch patch) {
    patch.getRemovedLinksList().forEach(link -> store.delete(Keys.link(link.getA())));
    patch.getRemovedSwitchesList().forEach(id -> store.delete(Keys.switchSpec(id)));
    patch
        .getSwitchesList()
        .forEach(each -> store.put(Keys.switchSpec(each.getId()), each.toByteArray()));
    patch.getLinksList().forEach(link -> store.put(Keys.link(link.getA()), link.toByteArray()));
  }
}
