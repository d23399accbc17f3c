package dev.hitless.network;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.network.compile.Compiler;
import dev.hitless.network.source.Network;
import dev.hitless.network.source.NetworkReader;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.Policy;
import dev.hitless.policy.SwitchId;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The compiler takes what the manual promises, since it charges what a file really costs. */
class LargeTenantsTest {
  private static String lines(int count, IntFunction<String> line) {
    return IntStream.range(0, count).mapToObj(line).collect(Collectors.joining("\n", "", "\n"));
  }

  /** Each leaf has 64 neighbouring addresses. */
  private static Network read(int machines, String rules) {
    String line = "  m%d: {switch: leaf-%d, port: 1, vlan: %d, address: 10.0.%d.%d, groups: [vm]}";
    return NetworkReader.read(
        "net.yaml",
        "tenant: acme\nendpoints:\n"
            + lines(machines, n -> line.formatted(n, n / 64, n % 64 + 1, n / 256, n % 256))
            + "rules:\n"
            + rules);
  }

  @Test
  void manyRulesMayEachListOneLargeGroup() {
    String rule = "- allow: {from: [vm, 10.8.0.%d], to: {in: any, except: 10.9.0.%<d}}";

    assertThat(read(5_000, lines(250, rule::formatted)).clauses()).hasSize(250);
  }

  @Test
  void neighboursThatShareTheirEntriesAreNotForeseenOneByOne() {
    var fabric = new Fabric.Builder().add(new SwitchId("spine"), 1_000, false);
    for (int leaf = 0; leaf < 130; leaf++) {
      fabric.add(new SwitchId("leaf-" + leaf), 1_000, false);
      fabric.link(Clos.port("leaf-" + leaf, 49), Clos.port("spine", leaf + 1), false);
    }
    Network network = read(130 * 64, "- allow: {from: vm, to: vm, protocol: udp, ports: 53}");

    assertThat(Compiler.compile(network, fabric.build(), Policy.NONE).entryCount())
        .isLessThan(70_000);
  }
}
