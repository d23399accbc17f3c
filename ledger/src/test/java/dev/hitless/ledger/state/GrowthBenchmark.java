package dev.hitless.ledger.state;

import dev.hitless.ledger.store.RocksStore;
import dev.hitless.policy.Action;
import dev.hitless.policy.Attachment;
import dev.hitless.policy.Change;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.Match;
import dev.hitless.policy.Port;
import dev.hitless.policy.Prefix;
import dev.hitless.policy.Rule;
import dev.hitless.policy.SwitchId;
import dev.hitless.policy.TenantId;
import dev.hitless.protocol.FormatLevel;
import dev.hitless.wire.ledger.Commit;
import dev.hitless.wire.ledger.Progress;
import dev.hitless.wire.ledger.TenantRecord;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Grows one ledger by a hall of full size at a time, and prints what each of its costs has become.
 * Takes a new folder and the number of halls. Ten need 6 GB of disk.
 */
public final class GrowthBenchmark {
  private static final int LEAVES = 1_200;
  private static final int UPLINKS = 34;
  private static final int TENANTS = 180_000;
  private static final int EDGES = 4;
  private static final int SWITCHES_PER_TENANT = 10;
  private static final int RULES_PER_TENANT = 222;
  private static final int SMALL_COMMITS = 5_000;

  private final SplittableRandom random = new SplittableRandom(1);
  private final Path folder;
  private final RocksStore store;
  private final ApplyBenchmark records;

  private GrowthBenchmark(Path folder, RocksStore store) {
    this.folder = folder;
    this.store = store;
    records = new ApplyBenchmark(store);
  }

  public static void main(String[] arguments) throws IOException {
    Path folder = Files.createDirectories(Path.of(arguments[0]));
    try (var store = RocksStore.open(folder.resolve("live"))) {
      var benchmark = new GrowthBenchmark(folder, store);
      benchmark.records.found(FormatLevel.THIRD_RELEASE, 60);
      for (int halls = 1; halls <= Integer.parseInt(arguments[1]); halls++) {
        benchmark.growTo(halls);
      }
    }
  }

  private void growTo(int halls) throws IOException {
    records.apply(records.changeTo(fabric(halls, 0)));
    System.out.printf("%d halls: loading %d ms", halls, cpuMs(() -> load(halls - 1)));
    System.out.printf(
        ", a small commit %d us", 1_000 * cpuMs(() -> commitSmall(halls)) / SMALL_COMMITS);
    System.out.printf(", a fabric edit %d ms", records.apply(records.changeTo(fabric(halls, 1))));
    System.gc();
    System.out.printf(
        ", heap %d MiB", ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed() >> 20);
    Path copy = folder.resolve("checkpoint");
    long beganNanos = System.nanoTime();
    store.checkpoint(copy);
    System.out.printf(", a checkpoint %d ms", (System.nanoTime() - beganNanos) / 1_000_000);
    try (var opened = RocksStore.inspect(copy)) {
      System.out.printf(", a start %d ms", cpuMs(() -> new Ledger(opened)));
    }
    System.out.printf(", store %d MiB%n", delete(copy) >> 20);
  }

  private static Fabric fabric(int halls, int moreCapacity) {
    var fabric = new Fabric.Builder();
    for (int each = 0; each < halls * LEAVES; each++) {
      fabric.add(ApplyBenchmark.leaf(each), 50_000 + (each == 0 ? moreCapacity : 0), false);
      fabric.add(ApplyBenchmark.spine(each), 50_000, false);
    }
    for (int each = 0; each < halls * LEAVES; each++) {
      for (int up = 0; up < UPLINKS; up++) {
        SwitchId spine = ApplyBenchmark.spine(each / LEAVES * LEAVES + (each + up) % LEAVES);
        fabric.link(new Port(ApplyBenchmark.leaf(each), 1 + up), new Port(spine, 1 + up), false);
      }
    }
    return fabric.build();
  }

  private void load(int hall) throws IOException {
    int[] vlans = new int[LEAVES];
    for (int each = 0; each < TENANTS; each++) {
      int[] places = random.ints(0, LEAVES).distinct().limit(SWITCHES_PER_TENANT).toArray();
      var switches = new SwitchId[SWITCHES_PER_TENANT];
      var change = new Change.Builder();
      for (int at = 0; at < switches.length; at++) {
        int number = hall * LEAVES + places[at];
        switches[at] = at < EDGES ? ApplyBenchmark.leaf(number) : ApplyBenchmark.spine(number);
        if (at < EDGES) {
          change.put(switches[at], new Attachment(100, ++vlans[places[at]], Attachment.NO_MAC));
        }
      }
      for (int host = 0; host < RULES_PER_TENANT; host++) {
        change.put(switches[host % switches.length], rule(host));
      }
      commit(new TenantId("t" + (hall * TENANTS + each)), change.build(false));
    }
  }

  /** Of tenants at random, so that most are read from the store. */
  private void commitSmall(int halls) throws IOException {
    for (int each = 0; each < SMALL_COMMITS; each++) {
      int number = random.nextInt(halls * TENANTS);
      SwitchId spine = ApplyBenchmark.spine(number / TENANTS * LEAVES + number % LEAVES);
      commit(
          new TenantId("t" + number),
          new Change.Builder().put(spine, rule(random.nextInt())).build(false));
    }
  }

  private void commit(TenantId tenant, Change change) throws IOException {
    records.apply(records.begin(tenant, change));
    var wave = records.ledger.tenantOrUnborn(tenant).open().orElseThrow();
    records.apply(
        records.about(tenant, TenantRecord.newBuilder().setCommit(Commit.getDefaultInstance())));
    int version = wave.result().version().value();
    var progress =
        Progress.newBuilder()
            .setInForce(version)
            .setCollected(version)
            .addAllCollect(version > 1 ? List.of(version - 1) : List.of())
            .addAllConfirmed(wave.touched().stream().map(SwitchId::value).toList());
    records.apply(records.about(tenant, TenantRecord.newBuilder().setProgress(progress)));
  }

  private static Rule rule(int host) {
    return new Rule(
        1, new Match(-1, Prefix.ANY, new Prefix(host, 32), -1, -1, -1, -1), Action.DROP);
  }

  private interface Work {
    void run() throws IOException;
  }

  private static long cpuMs(Work work) throws IOException {
    long began = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    work.run();
    return (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - began) / 1_000_000;
  }

  /** Returns how many bytes it held. */
  private static long delete(Path checkpoint) throws IOException {
    long bytes = 0;
    try (var files = Files.newDirectoryStream(checkpoint)) {
      for (Path file : files) {
        bytes += Files.size(file);
        Files.delete(file);
      }
    }
    Files.delete(checkpoint);
    return bytes;
  }
}
