package dev.hitless.controller.core;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.util.JsonFormat;
import dev.hitless.controller.core.event.CallId;
import dev.hitless.controller.core.event.CoreSettings;
import dev.hitless.controller.core.event.Effect;
import dev.hitless.controller.core.event.Event;
import dev.hitless.controller.server.api.JsonReader;
import dev.hitless.ledger.state.ControllerId;
import dev.hitless.ledger.state.Ownership;
import dev.hitless.ledger.state.Tenant;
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
import dev.hitless.policy.Version;
import dev.hitless.protocol.Fingerprints;
import dev.hitless.protocol.PolicyReader;
import dev.hitless.protocol.PolicyWriter;
import dev.hitless.wire.api.CommitRequest;
import dev.hitless.wire.peer.Stage;
import java.io.ByteArrayInputStream;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The processor time that one commit takes at each step, with no network or disk. Arguments: the
 * tenant's switches, its rules on each, the switches that a commit changes, the rules that it
 * changes on each, the versions that stay live, and the commits. A wide commit is 500 40 500 10 2
 * 200.
 */
final class CommitBenchmark {
  private static final TenantId TENANT = new TenantId("acme");
  private static final int UPLINKS = 8;
  private static final int FIRST_UPLINK = 49;

  /** Confirmations come spread over this time, as they do from a real fabric. */
  private static final int SPREAD_MS = 30;

  private final List<SwitchId> switches = new ArrayList<>();
  private final Map<String, List<Long>> nanos = new TreeMap<>();
  private final Map<String, Long> current = new LinkedHashMap<>();
  private final Bench bench;
  private final ControllerId owner;
  private Version before = Version.NONE;
  private boolean answered;

  private CommitBenchmark(int width, int rules) {
    var fabric = new Fabric.Builder();
    var first = new Change.Builder();
    for (int number = 0; number < width; number++) {
      var id = new SwitchId((number % 2 == 0 ? "leaf-" : "spine-") + number / 2);
      switches.add(id);
      fabric.add(id, 2 * rules + 20_000, false);
      for (int rule = 0; rule < rules; rule++) {
        first.put(id, rule(100, rule, Match.ANY));
      }
      if (number % 2 == 0) {
        first.put(id, new Attachment(1, 10, Attachment.NO_MAC));
      }
    }
    for (int leaf = 0; leaf < width / 2; leaf++) {
      for (int up = 0; up < UPLINKS; up++) {
        SwitchId spine = switches.get((leaf + up) % (width / 2) * 2 + 1);
        fabric.link(
            new Port(switches.get(2 * leaf), FIRST_UPLINK + up),
            new Port(spine, FIRST_UPLINK + up),
            false);
      }
    }
    bench = new Bench(fabric.build(), CoreSettings.DEFAULT, 0, 0);
    switches.forEach(id -> bench.slowDownWrites(id, Math.floorMod(id.hashCode(), SPREAD_MS)));
    Ownership ownership = bench.ledger().ownership();
    owner = ownership.owners().get(ownership.shardOf(TENANT));
    commit("first", first.build(false));
    bench.meter = (at, piece, work) -> time(nameOf(at, piece), work);
  }

  public static void main(String[] arguments) throws InvalidProtocolBufferException {
    List<Integer> numbers = List.of(arguments).stream().map(Integer::valueOf).toList();
    new CommitBenchmark(numbers.get(0), numbers.get(1))
        .run(numbers.get(2), numbers.get(3), numbers.get(4), numbers.get(5));
  }

  private void run(int width, int rules, int live, int commits)
      throws InvalidProtocolBufferException {
    for (int number = 1; number <= commits; number++) {
      var builder = new Change.Builder();
      for (SwitchId id : switches.subList(0, width)) {
        for (int rule = 0; rule < rules; rule++) {
          builder
              .delete(id, rule(200, rule, (number - 1) % 64))
              .put(id, rule(200, rule, number % 64));
        }
      }
      Change change = builder.build(false);
      receive(change);
      commit("r" + number, change);
      for (int ms = 0; ms < 13_000 / (live - 1) - 3 * SPREAD_MS; ms += 50) {
        bench.standStill(47);
        bench.run(3);
      }
      bench.records.clear();
      bench.agents.values().forEach(agent -> agent.writes.clear());
      if (number > commits / 2) {
        current.forEach(
            (name, spent) -> nanos.computeIfAbsent(name, _ -> new ArrayList<>()).add(spent));
      }
      current.clear();
    }
    System.out.printf(
        "Median microseconds, with %d live versions at the end:%n",
        bench.ledger().tenantOrUnborn(TENANT).live().size());
    nanos.forEach(
        (name, all) ->
            System.out.printf(
                "%8d  %s%n", all.stream().sorted().toList().get(all.size() / 2) / 1_000, name));
  }

  private void receive(Change change) throws InvalidProtocolBufferException {
    var difference = PolicyWriter.difference(change);
    CommitRequest request =
        CommitRequest.newBuilder()
            .setPut(difference.getPut())
            .setDelete(difference.getDelete())
            .build();
    byte[] json =
        JsonFormat.printer()
            .omittingInsignificantWhitespace()
            .print(request)
            .getBytes(StandardCharsets.UTF_8);
    time(
        "0 receive: JSON",
        () -> JsonReader.read(new ByteArrayInputStream(json), CommitRequest.newBuilder(), _ -> {}));
    time("0 receive: rules", () -> PolicyReader.read(request.getPut(), request.getDelete(), false));
    time("0 receive: fingerprint", () -> Fingerprints.of(request, change));
  }

  private void commit(String requestId, Change change) {
    before = bench.ledger().tenantOrUnborn(TENANT).version();
    answered = false;
    CallId call =
        bench.call(
            owner, Bench.commitOf(TENANT, requestId, change, Stage.IN_FORCE).setTimeoutMs(25_000));
    if (!bench.await(call).hasCommitted()) {
      throw new IllegalStateException(bench.await(call).toString());
    }
    answered = true;
  }

  private String nameOf(ControllerId at, Object piece) {
    Tenant tenant = bench.ledger().tenantOrUnborn(TENANT);
    String step =
        tenant.open().isPresent()
            ? "2 prepare"
            : tenant.version().equals(before) ? "1 begin" : "3 flip";
    return (answered ? "4 collect" : step)
        + (at.equals(owner) ? ": owner " : ": other ")
        + switch (piece) {
          case Event.Recorded _ -> "applies";
          case Effect.Compute _ -> "works";
          default -> "decides";
        };
  }

  private void time(String name, Runnable work) {
    long began = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    work.run();
    current.merge(
        name, ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - began, Long::sum);
  }

  private Rule rule(int priority, int number, int dscp) {
    var match =
        new Match(Match.ANY, Prefix.ANY, new Prefix(number, 32), Match.TCP, Match.ANY, 443, dscp);
    return new Rule(
        priority,
        match,
        new Action.Output(FIRST_UPLINK, Action.Output.NO_VLAN, Action.Output.KEEP_DSCP));
  }
}
