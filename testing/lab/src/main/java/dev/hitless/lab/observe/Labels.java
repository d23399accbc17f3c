package dev.hitless.lab.observe;

import dev.hitless.checker.model.Fabric;
import dev.hitless.policy.Port;
import dev.hitless.policy.SwitchId;
import dev.hitless.policy.SwitchLabels;
import java.util.List;

/** Only names the labels in flow entries. Probes show whether a label leads to that switch. */
final class Labels {
  private Labels() {}

  /** In the order of their labels, in a cluster that was given the whole fabric at once. */
  static List<String> switchesOf(Fabric fabric) {
    var same = new dev.hitless.policy.Fabric.Builder();
    fabric.capacities().keySet().forEach(id -> same.add(new SwitchId(id), 1, false));
    fabric.links().forEach(link -> same.link(port(link.a()), port(link.b()), false));
    return same.build().labelled(SwitchLabels.NONE).labels().names().stream()
        .map(SwitchId::value)
        .toList();
  }

  private static Port port(Fabric.Port end) {
    return new Port(new SwitchId(end.switchId()), end.number());
  }
}
