package dev.hitless.lab.observe;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.checker.history.DiskHistory;
import dev.hitless.checker.history.Event;
import dev.hitless.checker.history.History;
import dev.hitless.checker.model.Attachment;
import dev.hitless.checker.model.Fabric;
import dev.hitless.checker.model.Packet;
import dev.hitless.lab.workload.ProbeLine;
import dev.hitless.openflow.flow.BfdAddresses;
import dev.hitless.openflow.flow.Field;
import dev.hitless.openflow.flow.Flow;
import dev.hitless.openflow.flow.FlowAction;
import dev.hitless.openflow.flow.FlowMatch;
import dev.hitless.openflow.frame.WallClock;
import dev.hitless.openflow.plane.BundleEffect;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ObservingTest {
  private static final long SECOND = 1_000_000_000;
  private static final Fabric FABRIC = new Fabric(Map.of("leaf", 10), List.of());
  private static final FlowMatch OF_TENANT = FlowMatch.ANY.with(Field.ETH_DST, 0x0200_0000_0007L);

  private final Activity activity = new Activity();

  @TempDir Path dir;

  @Test
  void supersededRuleIsUncollectedFromItsPrepareUntilItsRemoval() {
    try (var recorder = new Recorder(dir, FABRIC)) {
      var watch = new TableWatch(recorder, activity, FABRIC);
      watch.follow("leaf", 1);
      watch.onChange(change(1, List.of(rule(1)), List.of(versioned(1), versioned(2))));
      watch.onChange(change(3, List.of(versioned(1), versioned(2)), List.of(rule(2))));

      assertThat(watch.uncollected().between(0, 2 * SECOND)).isEqualTo(1);
      assertThat(watch.uncollected().between(0, 4 * SECOND)).isZero();
      assertThat(watch.sampleUse()).isEqualTo(new TableWatch.Use(10, 20));
    }
  }

  @Test
  void ruleCountsAsRewrittenIfNoCommitAskedForItThenHoweverLateTheLabHears() {
    try (var recorder = new Recorder(dir, FABRIC)) {
      recorder.learn(7, "acme");
      var watch = new TableWatch(recorder, activity, FABRIC);
      watch.follow("leaf", 0);
      long before = WallClock.nanos() - SECOND;
      activity.settling().enter("acme");
      long during = WallClock.nanos();
      watch.onChange(new BundleEffect("leaf", before, 0, List.of(), List.of(rule(1))));
      activity.settling().leave("acme");
      long after = WallClock.nanos() + SECOND;
      watch.onChange(new BundleEffect("leaf", during, 0, List.of(), List.of(rule(2), rule(3))));
      watch.onChange(
          new BundleEffect(
              "leaf", after, 0, List.of(), List.of(rule(4), rule(5), rule(6), rule(7))));

      assertThat(watch.rewritten().between(0, after)).isEqualTo(1 + 4);
    }
  }

  @Test
  void onlyABundleThatTakesRowsAwayMayRewriteRulesLongAfterTheirCommit() {
    try (var recorder = new Recorder(dir, FABRIC)) {
      recorder.learn(7, "acme");
      var watch = new TableWatch(recorder, activity, FABRIC);
      watch.follow("leaf", 0);
      long then = WallClock.nanos() - SECOND;
      var row = new Flow(Flows.VERSIONS, 3, 7, OF_TENANT, List.of());

      watch.onChange(new BundleEffect("leaf", then, 0, List.of(row), List.of(row, rule(1))));
      assertThat(activity.rowsRemovedNanos()).isEmpty();
      watch.onChange(new BundleEffect("leaf", then, 0, List.of(row), List.of(rule(2), rule(3))));

      assertThat(activity.rowsRemovedNanos()).containsOnlyKeys("acme");
      assertThat(watch.rewritten().between(0, then + SECOND)).isEqualTo(1);
    }
  }

  @Test
  void newTenantsFlowsAreNamedOnceItsNumberIsKnown() throws IOException {
    try (var recorder = new Recorder(dir, FABRIC)) {
      var watch = new TableWatch(recorder, activity, FABRIC);
      watch.follow("leaf", 0);
      watch.onChange(change(1, List.of(), List.of(rule(1))));
      recorder.learn(7, "acme");
    }
    History history = DiskHistory.read(dir);

    assertThat(IntStream.range(0, history.parts()).boxed().flatMap(n -> history.part(n).stream()))
        .extracting(event -> ((Event.TableChanged) event).tenant())
        .containsExactly("acme");
  }

  @Test
  void whatIsLeftOfAnOlderVersionIsStray() {
    var tables = new FinalTables("leaf", List.of());
    List<FlowAction> onward = List.of(new FlowAction.GotoTable(Flows.RULES));
    Stream.of(
            rule(1),
            new Flow(Flows.VERSIONS, 1, 7, OF_TENANT, onward),
            new Flow(Flows.VERSIONS, 2, 7, OF_TENANT.with(Field.ETH_SRC, 3), onward),
            versioned(2),
            new Flow(Flows.ATTACHMENTS, 1, 7, FlowMatch.ANY.with(Field.IN_PORT, 3), List.of()))
        .forEach(flow -> tables.accept(flow, 0));

    var slice = (Event.FinalTable) tables.events(number -> "t" + number).getFirst();
    assertThat(slice.tenant()).isEqualTo("t7");
    assertThat(slice.entries()).hasSize(2);
    assertThat(slice.strayFlows()).isEqualTo(3);
  }

  @Test
  void entriesThatTurnBfdBackAreNoLeftoversAndOthersForItsAddressesAre() {
    var tables = new FinalTables("leaf", List.of());
    List<FlowAction> back = List.of(new FlowAction.Output(FlowAction.Output.IN_PORT));
    FlowMatch sent = FlowMatch.ANY.with(Field.IN_PORT, 49).with(Field.ETH_DST, BfdAddresses.SENT);
    FlowMatch turned =
        FlowMatch.ANY.with(Field.IN_PORT, 49).with(Field.ETH_DST, BfdAddresses.TURNED);
    tables.accept(new Flow(Flows.PORTS, 4, 0, sent, back), 0);
    tables.accept(new Flow(Flows.PORTS, 4, 0, turned, back), 0);

    assertThat(tables.events(number -> "t" + number)).containsExactly(new Event.TablesRead("leaf"));

    tables.accept(new Flow(Flows.PORTS, 5, 0, sent, List.of(new FlowAction.Output(1))), 0);
    tables.accept(new Flow(Flows.EGRESS, 4, 0, sent, back), 0);
    var slice = (Event.FinalTable) tables.events(number -> "t" + number).getFirst();
    assertThat(slice.strayFlows()).isEqualTo(2);
  }

  @Test
  void halfTheProbesGoToBusyTenantsAndTheRestRoundTheList() {
    var packet = new Packet(1, 2, 17, 3, 4);
    List<ProbeLine> lines =
        IntStream.range(0, 100)
            .mapToObj(n -> new ProbeLine("t" + n, new Attachment("leaf", 1, n), packet))
            .toList();
    var choice = new ProbeChoice(lines, activity);
    activity.settling().enter("t5");
    List<ProbeLine> sent = Stream.generate(choice::next).limit(200).toList();

    assertThat(sent).containsAll(lines);
    assertThat(sent).filteredOn(line -> line.tenant().equals("t5")).hasSize(101);
  }

  private static BundleEffect change(long second, List<Flow> removed, List<Flow> added) {
    return new BundleEffect("leaf", second * SECOND, 0, removed, added);
  }

  private static Flow rule(int priority) {
    return new Flow(Flows.RULES, priority, 7, OF_TENANT, List.of());
  }

  private static Flow versioned(int priority) {
    return new Flow(Flows.RULES, priority, 7, OF_TENANT.with(Field.METADATA, 0, 1), List.of());
  }
}
