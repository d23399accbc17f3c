package dev.hitless.controller.core;

import com.google.protobuf.Message;
import com.google.protobuf.util.JsonFormat;
import dev.hitless.controller.core.event.CallId;
import dev.hitless.controller.core.event.CoreCounters;
import dev.hitless.controller.core.event.Effect;
import dev.hitless.controller.core.event.Event;
import dev.hitless.ledger.state.ControllerId;
import dev.hitless.ledger.state.Ownership;
import dev.hitless.ledger.store.RocksStore;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.SwitchId;
import dev.hitless.policy.TenantId;
import dev.hitless.protocol.FabricSpecs;
import dev.hitless.protocol.PolicyReader;
import dev.hitless.wire.api.CommitRequest;
import dev.hitless.wire.api.FabricSpec;
import dev.hitless.wire.peer.Call;
import dev.hitless.wire.peer.Stage;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;

/**
 * The deciding threads' processor time for a workload of the lab, with real stores and no network.
 * Arguments: the workload's folder, an empty folder, the controllers, and the commits each second.
 * The first half of the commits only warms up. At the end every switch comes back blank.
 */
final class WorkloadBenchmark {
  private static final int LOADED_AT_ONCE = 1_024;
  private static final int STEP_MS = 2;

  private final Map<ControllerId, RocksStore> stores = new HashMap<>();
  private final Map<String, Long> nanos = new TreeMap<>();
  private final Deque<CallId> calls = new ArrayDeque<>();
  private final Bench bench;
  private String doing = "";
  private long sinceNanos;

  private WorkloadBenchmark(Fabric fabric, Path folder, int controllers) {
    bench =
        new Bench(
            id -> stores.computeIfAbsent(id, _ -> RocksStore.open(folder.resolve(id.value()))),
            fabric,
            controllers);
    for (Fabric.Switch each : fabric.switches()) {
      each.links().keySet().forEach(port -> bench.agent(each.id()).linkDelaysMs.put(port, 1L));
      bench.slowDownWrites(each.id(), Math.floorMod(each.id().hashCode(), 10));
      bench.connect(each.id());
    }
    bench.run(3_000);
    bench.meter =
        (_, piece, work) -> {
          begin(
              switch (piece) {
                case Event.Recorded _ -> "applying";
                case Effect.Compute _ -> "workers";
                default -> "owning";
              });
          work.run();
          begin("");
        };
  }

  public static void main(String[] arguments) throws IOException {
    Path workload = Path.of(arguments[0]);
    var spec = parse(Files.readString(workload.resolve("fabric.json")), FabricSpec.newBuilder());
    var benchmark =
        new WorkloadBenchmark(
            FabricSpecs.read(spec.build()), Path.of(arguments[1]), Integer.parseInt(arguments[2]));
    try (Stream<Path> files = Files.list(workload.resolve("tenants"))) {
      benchmark.run(
          "loading",
          files.sorted().toList().parallelStream().flatMap(WorkloadBenchmark::read).toList(),
          100_000);
    }
    List<Call> commits = read(workload.resolve("commits.jsonl.gz")).parallel().toList();
    int rate = Integer.parseInt(arguments[3]);
    benchmark.run("warming up", commits.subList(0, commits.size() / 2), rate);
    benchmark.run("committing", commits.subList(commits.size() / 2, commits.size()), rate);
    benchmark.refill();
    benchmark.stores.values().forEach(RocksStore::close);
  }

  private void refill() {
    int slices = slicesHeld();
    for (SwitchId id : bench.agents.keySet()) {
      bench.disconnect(id);
      bench.agent(id).slices.clear();
    }
    Map<String, Long> before = totals();
    long beganMs = bench.nowMs();
    bench.agents.keySet().forEach(bench::connect);
    while (slicesHeld() < slices * 0.99) {
      step();
    }
    print("refilling slices", slices, beganMs, before);
  }

  private int slicesHeld() {
    return bench.agents.values().stream().mapToInt(agent -> agent.slices.size()).sum();
  }

  private void run(String stage, List<Call> commits, int perSecond) {
    Map<String, Long> before = totals();
    long beganMs = bench.nowMs();
    for (int sent = 0; sent < commits.size() || !calls.isEmpty(); step()) {
      long due = Math.min(commits.size(), (bench.nowMs() - beganMs) * perSecond / 1_000);
      for (; sent < due && calls.size() < LOADED_AT_ONCE; sent++) {
        Ownership ownership = bench.ledger().ownership();
        int shard = ownership.shardOf(new TenantId(commits.get(sent).getTenant()));
        calls.add(
            bench.call(
                ownership.owners().get(shard),
                commits.get(sent).toBuilder().setRequestId(stage + sent)));
      }
    }
    print(stage, commits.size(), beganMs, before);
  }

  private void print(String stage, int count, long beganMs, Map<String, Long> before) {
    System.out.printf("%s, %d in %d ms, for each:", stage, count, bench.nowMs() - beganMs);
    totals()
        .forEach(
            (name, total) ->
                System.out.printf(
                    " %s %.1f;", name, (total - before.getOrDefault(name, 0L)) / (double) count));
    System.out.println();
  }

  private void step() {
    bench.standStill(STEP_MS - 1 - bench.nowMs() % STEP_MS);
    bench.run(1);
    begin("applying");
    stores.values().forEach(RocksStore::endBatch);
    begin("");
    bench.records.clear();
    if (bench.nowMs() % 100 == 0) {
      bench.agents.values().forEach(agent -> agent.writes.clear());
    }
    calls.removeIf(
        call -> {
          if (bench.isAnswered(call) && !bench.await(call).hasCommitted()) {
            System.out.println(bench.await(call));
          }
          return bench.isAnswered(call);
        });
  }

  private void begin(String next) {
    long now = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    if (!doing.isEmpty()) {
      nanos.merge(doing, now - sinceNanos, Long::sum);
    }
    doing = next;
    sinceNanos = now;
  }

  /** Of all controllers together. */
  private Map<String, Long> totals() {
    var totals = new TreeMap<String, Long>();
    nanos.forEach((name, spent) -> totals.put("microseconds " + name, spent / 1_000));
    totals.put("writes", bench.total(CoreCounters.Name.WRITES_SENT));
    totals.put("link questions", bench.total(CoreCounters.Name.GRACE_DRAINS));
    totals.put("messages to agents", bench.messagesToAgents);
    totals.put("records", bench.ledger().marks().newest().getPosition());
    return totals;
  }

  private static Stream<Call> read(Path file) {
    try (var in =
        new BufferedReader(
            new InputStreamReader(
                new GZIPInputStream(Files.newInputStream(file)), StandardCharsets.UTF_8))) {
      return in.lines().toList().stream().map(WorkloadBenchmark::callOf);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static Call callOf(String line) {
    var request = parse(line, CommitRequest.newBuilder());
    var change = PolicyReader.read(request.getPut(), request.getDelete(), request.getReplace());
    return Bench.commitOf(new TenantId(request.getTenant()), "", change, Stage.IN_FORCE)
        .setTimeoutMs(120_000)
        .build();
  }

  private static <T extends Message.Builder> T parse(String json, T into) {
    try {
      JsonFormat.parser().ignoringUnknownFields().merge(json, into);
      return into;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
