package dev.hitless.cli.change;

import dev.hitless.protocol.FabricSpecs;
import dev.hitless.protocol.LinkFaults;
import dev.hitless.wire.api.LinkList;
import dev.hitless.wire.api.PortSpec;
import dev.hitless.wire.api.RuleSpec;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Tells of the rules in a plan that send over a link which carries nothing. */
final class DownLinkWarnings {
  private DownLinkWarnings() {}

  static List<String> of(List<RuleSpec> rules, LinkList down) {
    Set<PortSpec> outputs =
        rules.stream()
            .map(
                rule ->
                    PortSpec.newBuilder()
                        .setSwitch(rule.getSwitch())
                        .setPort(rule.getAction().getOutput())
                        .build())
            .collect(Collectors.toSet());
    return down.getLinksList().stream()
        .filter(link -> outputs.contains(link.getA()) || outputs.contains(link.getB()))
        .map(
            link ->
                "warning: this sends over the link between %s and %s, which is %s"
                    .formatted(
                        FabricSpecs.port(link.getA()),
                        FabricSpecs.port(link.getB()),
                        LinkFaults.describe(link.getState())))
        .toList();
  }
}
