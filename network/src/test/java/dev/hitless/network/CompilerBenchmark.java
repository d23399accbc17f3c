package dev.hitless.network;

import dev.hitless.network.compile.Compiler;
import dev.hitless.network.source.Network;
import dev.hitless.network.source.NetworkReader;
import dev.hitless.policy.Change;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.Footprint;
import dev.hitless.policy.Policy;
import dev.hitless.policy.Prefix;
import dev.hitless.policy.SwitchId;
import dev.hitless.policy.Validation;
import dev.hitless.policy.Version;
import java.lang.management.ManagementFactory;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Times the steps of a plan. Arguments: endpoints, their leaves, rules, groups, and the fabric's
 * pods of 50 switches.
 */
public final class CompilerBenchmark {
  private static final int LEAVES_PER_POD = 30;
  private static final int PLANES = 20;
  private static final int CORES_PER_PLANE = 20;

  private CompilerBenchmark() {}

  public static void main(String[] arguments) {
    int[] sizes = Stream.of(arguments).mapToInt(Integer::parseInt).toArray();
    Fabric fabric = fabric(sizes[4]);
    String text = file(sizes[0], sizes[1], sizes[2], sizes[3]);
    for (int round = 0; round < 5; round++) {
      Network network = timed("read", () -> NetworkReader.read("benchmark", text));
      Change change = timed("compile", () -> Compiler.compile(network, fabric, Policy.NONE));
      Policy policy =
          timed(
              "check",
              () ->
                  Policy.NONE.after(Validation.check(fabric, Policy.NONE, change), new Version(1)));
      Footprint footprint = timed("footprint", () -> Footprint.of(List.of(policy), fabric));
      IntSummaryStatistics entries =
          timed(
              "flows",
              () ->
                  policy.switches().stream()
                      .mapToInt(id -> policy.sliceOn(id).asFlows().ruleCount())
                      .summaryStatistics());
      System.out.printf(
          "%,d entries, at most %,d on each of %d switches, paths of %d links%n",
          entries.getSum(), entries.getMax(), entries.getCount(), footprint.longestPath());
    }
  }

  private static <T> T timed(String step, Supplier<T> work) {
    long before = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    try {
      return work.get();
    } finally {
      System.out.printf(
          "%s %d ms; ",
          step,
          (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - before) / 1_000_000);
    }
  }

  /** Each endpoint is in three groups, and no two addresses are neighbours. */
  private static String file(int endpoints, int leaves, int rules, int groups) {
    var random = new Random(1);
    Supplier<String> group = () -> "g" + random.nextInt(groups);
    var file =
        new StringBuilder(
            "tenant: acme\ngroups: "
                + IntStream.range(0, groups).mapToObj(i -> "g" + i).toList()
                + "\nendpoints:\n");
    for (int i = 0; i < endpoints; i++) {
      file.append(
          "  m%d: {switch: leaf-%d, port: %d, vlan: %d, address: %s, groups: [%s, %s, %s]}\n"
              .formatted(
                  i,
                  i % leaves,
                  1 + i / leaves % 48,
                  1 + i / leaves / 48,
                  Prefix.dotted(10 << 24 | 4 * i),
                  group.get(),
                  group.get(),
                  group.get()));
    }
    file.append("rules:\n");
    for (int i = 0; i < rules; i++) {
      file.append(
          "- %s: {from: %s, to: %s, protocol: tcp, ports: %s, replies: %s}\n"
              .formatted(
                  i % 10 == 0 ? "deny" : "allow",
                  group.get(),
                  group.get(),
                  i % 7 == 0 ? "30000-32767" : 1000 + i,
                  i % 10 != 0));
    }
    return file.toString();
  }

  private static Fabric fabric(int pods) {
    var fabric = new Fabric.Builder();
    Map.of(
            "leaf-",
            pods * LEAVES_PER_POD,
            "spine-",
            pods * PLANES,
            "core-",
            PLANES * CORES_PER_PLANE)
        .forEach(
            (tier, count) ->
                IntStream.range(0, count)
                    .forEach(i -> fabric.add(new SwitchId(tier + i), 20_000, false)));
    for (int spine = 0; spine < pods * PLANES; spine++) {
      int pod = spine % pods;
      int plane = spine / pods;
      for (int i = 0; i < LEAVES_PER_POD; i++) {
        fabric.link(
            Clos.port("leaf-" + (i * pods + pod), 49 + plane),
            Clos.port("spine-" + spine, 1 + i),
            false);
      }
      for (int i = 0; i < CORES_PER_PLANE; i++) {
        fabric.link(
            Clos.port("spine-" + spine, 49 + i),
            Clos.port("core-" + (i * PLANES + plane), 1 + pod),
            false);
      }
    }
    return fabric.build();
  }
}
