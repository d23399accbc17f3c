package dev.hitless.controller.core;

import dev.hitless.controller.core.event.CallId;
import dev.hitless.controller.core.event.CoreSettings;
import dev.hitless.policy.Action;
import dev.hitless.policy.Attachment;
import dev.hitless.policy.Change;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.Match;
import dev.hitless.policy.Rule;
import dev.hitless.policy.SwitchId;
import dev.hitless.policy.TenantId;
import dev.hitless.wire.peer.Stage;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;

/**
 * How many small commits one owner makes in a second of its thread's time. Each argument is a
 * number of calls to keep waiting. The clock follows the work done, as it does for a thread that is
 * never idle.
 */
final class BacklogBenchmark {
  private static final int TENANTS = 30_000;
  private static final int BUSY_TENANTS = 10;
  private static final int STEP_MS = 13_000;
  private static final List<SwitchId> SWITCHES =
      IntStream.range(0, 100).mapToObj(number -> new SwitchId("leaf-" + number)).toList();

  private final Random random = new Random(1);
  private final List<CallId> waiting = new ArrayList<>();
  private final Bench bench;
  private long owedNanos;
  private int requests;

  private BacklogBenchmark() {
    var fabric = new Fabric.Builder();
    SWITCHES.forEach(id -> fabric.add(id, 100_000, false));
    bench = new Bench(fabric.build(), CoreSettings.DEFAULT, 0);
    bench.meter =
        (_, _, work) -> {
          owedNanos -= ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
          work.run();
          owedNanos += ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        };
  }

  public static void main(String[] arguments) {
    var benchmark = new BacklogBenchmark();
    for (String calls : arguments) {
      System.out.printf("%s waiting: %d a second%n", calls, benchmark.run(Integer.parseInt(calls)));
    }
  }

  private long run(int calls) {
    long committed = 0;
    for (long untilMs = bench.nowMs() + STEP_MS; bench.nowMs() < untilMs; ) {
      while (waiting.size() < calls) {
        waiting.add(submit(random.nextInt(random.nextInt(10) < 3 ? BUSY_TENANTS : TENANTS)));
      }
      bench.run(1);
      bench.standStill(Math.max(0, owedNanos / 1_000_000 - 1));
      owedNanos %= 1_000_000;
      committed +=
          waiting.stream()
              .filter(id -> bench.isAnswered(id) && bench.await(id).hasCommitted())
              .count();
      waiting.removeIf(bench::isAnswered);
      bench.records.clear();
      bench.agents.values().forEach(agent -> agent.writes.clear());
    }
    return committed * 1_000 / STEP_MS;
  }

  private CallId submit(int tenant) {
    var change = new Change.Builder();
    var rule = new Rule(1 + ++requests % 60_000, Match.ALL, Action.DROP);
    for (int port = 1; port <= 3; port++) {
      SwitchId id = SWITCHES.get((tenant + port) % SWITCHES.size());
      change
          .put(id, new Attachment(port, 1 + tenant / SWITCHES.size(), Attachment.NO_MAC))
          .put(id, rule);
    }
    return bench.call(
        bench.controllers.firstKey(),
        Bench.commitOf(
                new TenantId("t" + tenant), "r" + requests, change.build(true), Stage.IN_FORCE)
            .setTimeoutMs(10_000)
            .setTimed(true));
  }
}
