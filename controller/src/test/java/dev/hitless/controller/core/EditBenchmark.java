package dev.hitless.controller.core;

import dev.hitless.controller.core.event.CallId;
import dev.hitless.controller.core.event.Effect;
import dev.hitless.controller.core.event.Event;
import dev.hitless.ledger.store.MemoryStore;
import dev.hitless.policy.Change;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.Port;
import dev.hitless.policy.SwitchId;
import dev.hitless.policy.TenantId;
import dev.hitless.wire.agent.Cabling;
import dev.hitless.wire.agent.Report;
import dev.hitless.wire.ledger.Provenance;
import dev.hitless.wire.peer.Answer;
import dev.hitless.wire.peer.Call;
import dev.hitless.wire.peer.Compile;
import dev.hitless.wire.peer.Stage;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * One controller's processor time for edits of machines, with no network, disk or real agent.
 * Arguments: the numbers of leaves, groups and spines, and of further leaves that are dark.
 */
final class EditBenchmark {
  private static final int CALLERS = 20;

  private final Map<String, Long> nanos = new TreeMap<>();
  private final Bench bench;
  private final int leaves;
  private final int groups;
  private int tenant;
  private int requests;

  private EditBenchmark(int leaves, int groups, int spines, int dark) {
    this.leaves = leaves;
    this.groups = groups;
    var fabric = new Fabric.Builder();
    IntStream.range(0, spines).forEach(spine -> fabric.add(spine(spine), 100_000, false));
    for (int leaf = 0; leaf < leaves + dark; leaf++) {
      fabric.add(leaf(leaf), 200_000, false);
      for (int spine = 0; spine < spines; spine++) {
        fabric.link(new Port(leaf(leaf), 49 + spine), new Port(spine(spine), 1 + leaf), false);
      }
    }
    Fabric built = fabric.build();
    bench = new Bench(_ -> new MemoryStore(), built, 1);
    for (Fabric.Switch each : built.switches()) {
      each.links().keySet().forEach(port -> bench.agent(each.id()).linkDelaysMs.put(port, 1L));
      bench.connect(each.id());
    }
    bench.run(3_000);
    var cabling = Cabling.newBuilder().setAnswered(true);
    for (int leaf = leaves; leaf < leaves + dark; leaf++) {
      bench.disconnect(leaf(leaf));
      cabling.addNoCarrier(1 + leaf);
    }
    Report report = Report.newBuilder().setCabling(cabling).build();
    for (int spine = 0; spine < spines; spine++) {
      bench.tellAll(new Event.AgentSaid(bench.streamsOf(spine(spine)).getLast(), report));
    }
    bench.run(3_000);
    bench.meter =
        (_, piece, work) -> {
          long before = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
          work.run();
          nanos.merge(
              piece instanceof Effect.Compute
                  ? "workers"
                  : piece instanceof Event.Recorded ? "applying" : "owning",
              ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - before,
              Long::sum);
        };
  }

  private static SwitchId leaf(int number) {
    return new SwitchId("leaf-" + number);
  }

  private static SwitchId spine(int number) {
    return new SwitchId("spine-" + number);
  }

  public static void main(String[] arguments) {
    int[] numbers = Arrays.stream(arguments).mapToInt(Integer::parseInt).toArray();
    var benchmark = new EditBenchmark(numbers[0], numbers[1], numbers[2], numbers[3]);
    for (int round = 0; round < 3; round++) {
      benchmark.create(0);
      benchmark.boot(0, 1_000, CALLERS, "%d callers add 1,000".formatted(CALLERS));
    }
    for (int size : new int[] {1_000, 10_000}) {
      benchmark.create(size);
      benchmark.boot(size, 1, 1, "the first joins " + size);
      benchmark.boot(size + 1, 20, 1, "twenty more join, one after another");
    }
  }

  private String machine(int number) {
    var dice = new Random(number * 0x9e3779b97f4a7c15L);
    int high = (number + 2) / 256;
    int low = (number + 2) % 256;
    return "vm-%d: {switch: leaf-%d, port: %d, vlan: %d, mac: \"52:54:00:00:%02x:%02x\", address: 10.0.%5$d.%6$d, groups: [g%d]}"
        .formatted(
            number, dice.nextInt(leaves), 100 + number, tenant, high, low, dice.nextInt(groups));
  }

  private void create(int machines) {
    var file =
        new StringBuilder(
            "tenant: t"
                + ++tenant
                + "\nsubnets:\n  main: {prefix: 10.0.0.0/16, dhcp: true}\ngroups:\n");
    var rules = new StringBuilder("rules:\n  - allow: {from: any, to: any, protocol: icmp}\n");
    for (int group = 0; group < groups; group++) {
      file.append("  g%d: []\n".formatted(group));
      rules.append(
          "  - allow: {from: g%d, to: g%d, protocol: tcp, ports: 443}\n"
              .formatted(group, (group + 1) % groups));
    }
    file.append(rules).append(machines == 0 ? "endpoints: {}" : "endpoints:\n");
    for (int number = 0; number < machines; number++) {
      file.append("  ").append(machine(number)).append('\n');
    }
    await(send(Compile.newBuilder(), file.toString()));
    print("a file of " + machines);
  }

  private void boot(int first, int count, int callers, String what) {
    for (int sent = 0; sent < count; ) {
      var calls = new ArrayList<CallId>();
      for (; calls.size() < callers; sent++) {
        String edit = "{endpoints: {%s}}".formatted(machine(first + sent));
        calls.add(send(Compile.newBuilder().setEdit(edit).setOnlyEndpoints(true), ""));
      }
      calls.forEach(this::await);
    }
    print(what);
  }

  private CallId send(Compile.Builder how, String source) {
    Call.Builder call =
        Bench.commitOf(
            new TenantId("t" + tenant), "r" + ++requests, Change.NOTHING, Stage.IN_FORCE);
    return bench.call(
        bench.controllers.firstKey(),
        call.setTimeoutMs(60_000)
            .setCompile(how)
            .setProvenance(Provenance.newBuilder().setSource(source)));
  }

  private void await(CallId call) {
    Answer answer = bench.await(call);
    if (!answer.hasCommitted()) {
      throw new IllegalStateException(answer.toString());
    }
  }

  private void print(String what) {
    long waves = bench.records.stream().filter(each -> each.getTenant().hasBegin()).count();
    long bytes = bench.records.stream().mapToLong(each -> each.getSerializedSize()).sum();
    System.out.printf("%s: %d waves, %,d bytes of records;", what, waves, bytes);
    nanos.forEach((name, spent) -> System.out.printf(" %s %d ms;", name, spent / 1_000_000));
    System.out.println();
    nanos.clear();
    bench.records.clear();
    bench.agents.values().forEach(agent -> agent.writes.clear());
  }
}
