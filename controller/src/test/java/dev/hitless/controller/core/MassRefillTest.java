package dev.hitless.controller.core;

import static dev.hitless.controller.core.event.CoreCounters.Name.ROLLOUTS_ADVANCED;
import static dev.hitless.controller.core.event.CoreCounters.Name.WRITES_SENT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.controller.core.event.CallId;
import dev.hitless.controller.core.event.CoreCounters;
import dev.hitless.controller.core.event.CoreSettings;
import dev.hitless.controller.core.event.Effect;
import dev.hitless.controller.core.event.Event;
import dev.hitless.ledger.store.MemoryStore;
import dev.hitless.ledger.store.Store;
import dev.hitless.policy.Action;
import dev.hitless.policy.Change;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.LiveSlice;
import dev.hitless.policy.Match;
import dev.hitless.policy.Rule;
import dev.hitless.policy.Slice;
import dev.hitless.policy.Stamp;
import dev.hitless.policy.SwitchId;
import dev.hitless.policy.TenantId;
import dev.hitless.policy.Version;
import dev.hitless.wire.agent.Cabling;
import dev.hitless.wire.agent.Report;
import dev.hitless.wire.ledger.AdminRecord;
import dev.hitless.wire.ledger.Setting;
import dev.hitless.wire.peer.Stage;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A whole fabric comes back blank. These count the work of each flush, and of the whole refill. */
class MassRefillTest {
  private static final int SWITCHES = 100;
  private static final int TENANTS = 2_000;
  private static final int SWITCHES_OF_A_TENANT = 10;
  private static final int SLICES = TENANTS * SWITCHES_OF_A_TENANT;
  private static final List<SwitchId> ALL =
      IntStream.range(0, SWITCHES).mapToObj(n -> new SwitchId("s" + n)).toList();

  private final Map<TenantId, List<SwitchId>> places = new HashMap<>();
  private int scans;

  private static Fabric fabric() {
    var fabric = new Fabric.Builder();
    ALL.forEach(id -> fabric.add(id, 10_000, false));
    return fabric.build();
  }

  private Bench loaded(CoreSettings settings) {
    return loaded(new Bench(fabric(), settings, 0));
  }

  private Bench loaded(Bench bench) {
    var random = new Random(1);
    var shuffled = new ArrayList<>(ALL);
    var calls = new ArrayList<CallId>();
    for (int n = 0; n < TENANTS; n++) {
      Collections.shuffle(shuffled, random);
      var tenant = new TenantId("t" + n);
      places.put(tenant, List.copyOf(shuffled.subList(0, SWITCHES_OF_A_TENANT)));
      calls.add(commit(bench, tenant, 1, SWITCHES_OF_A_TENANT));
      bench.run(n % 10 == 0 ? 1 : 0);
    }
    calls.forEach(call -> assertThat(bench.await(call).hasCommitted()).isTrue());
    bench.runUntil(() -> active(bench) == 0);
    return bench;
  }

  /** From then on it counts the scans of the store, by which whole tenants are read. */
  private Bench loadedWithCacheOf(long bytes) {
    var store = new MemoryStore();
    InvocationHandler counting =
        (_, method, arguments) -> {
          scans += method.getName().equals("scan") ? 1 : 0;
          return method.getName().equals("cacheBytes") ? bytes : method.invoke(store, arguments);
        };
    var counted =
        (Store)
            Proxy.newProxyInstance(
                Store.class.getClassLoader(), new Class<?>[] {Store.class}, counting);
    Bench bench = loaded(new Bench(_ -> counted, fabric(), 1));
    // As after a start, no tenant is in memory.
    bench.restore(bench.controllers.firstKey());
    bench.run(1_000);
    scans = 0;
    return bench;
  }

  private CallId commit(Bench bench, TenantId tenant, int priority, int switches) {
    var change = new Change.Builder();
    placesOf(tenant).stream()
        .limit(switches)
        .forEach(id -> change.put(id, new Rule(priority, Match.ALL, Action.DROP)));
    return bench.call(
        bench.controllers.firstKey(),
        Bench.commitOf(tenant, "r" + priority, change.build(false), Stage.IN_FORCE));
  }

  private List<SwitchId> placesOf(TenantId tenant) {
    return places.getOrDefault(tenant, List.of());
  }

  private static void cutThePower(Bench bench) {
    ALL.forEach(id -> cutThePower(bench, id));
  }

  private static void cutThePower(Bench bench, SwitchId id) {
    bench.disconnect(id);
    bench.agent(id).slices.clear();
    bench.agent(id).writes.clear();
    bench.agent(id).saysItIsEmpty = true;
  }

  private static Bench reboot(Bench bench) {
    cutThePower(bench);
    ALL.forEach(bench::connect);
    return bench;
  }

  private static int active(Bench bench) {
    return bench.controllers.firstEntry().getValue().activeTenants().size();
  }

  private static int held(Bench bench) {
    return bench.agents.values().stream().mapToInt(agent -> agent.slices.size()).sum();
  }

  private static int written(Bench bench) {
    return bench.agents.values().stream().mapToInt(agent -> agent.writes.size()).sum();
  }

  private static void finish(Bench bench) {
    bench.runUntil(() -> held(bench) == SLICES);
    bench.run(2_000);
    assertThat(bench.ledger().wrongSwitches().switches()).isEmpty();
  }

  /** Keeps the most by which one event or flush has raised that counter. */
  private static long[] watchMost(Bench bench, CoreCounters.Name name) {
    long[] most = {0};
    bench.meter =
        (_, _, work) -> {
          long before = bench.total(name);
          work.run();
          most[0] = Math.max(most[0], bench.total(name) - before);
        };
    return most;
  }

  private static void administer(Bench bench) {
    bench.await(
        bench.administer(AdminRecord.newBuilder().setSetting(Setting.newBuilder().setKey("any"))));
  }

  private boolean isWhole(Bench bench, TenantId tenant) {
    int number = bench.ledger().tenantOrUnborn(tenant).number().value();
    return placesOf(tenant).stream().allMatch(id -> bench.agent(id).slices.containsKey(number));
  }

  @Test
  void slicesGoOnceInFewMessagesAndShortFlushesAndTenantAfterTenant() {
    Bench bench = reboot(loaded(CoreSettings.DEFAULT));
    long[] mostWrites = watchMost(bench, WRITES_SENT);
    long messages = bench.messagesToAgents;

    bench.runUntil(() -> held(bench) > SLICES / 2);
    assertThat(places.keySet().stream().filter(tenant -> isWhole(bench, tenant)).count())
        .isGreaterThan(TENANTS / 4);
    finish(bench);

    assertThat(written(bench)).isEqualTo(SLICES);
    assertThat(bench.messagesToAgents - messages).isLessThan(SLICES / 16);
    assertThat(mostWrites[0]).isLessThan(300);
  }

  @Test
  void slowSwitchesAreSentOnlyAWindow() {
    Bench bench = loaded(CoreSettings.DEFAULT);
    ALL.forEach(id -> bench.slowDownWrites(id, 3_000));
    long sent = bench.total(WRITES_SENT);
    reboot(bench).run(2_500);
    assertThat(bench.total(WRITES_SENT) - sent).isBetween(1_000L, SLICES / 3L);

    ALL.forEach(id -> bench.slowDownWrites(id, 0));
    finish(bench);
  }

  @Test
  void soAreSlowSwitchesWithWrongSlicesAndTheRepairsThatAwaitThemCostNothing() {
    Bench bench = loaded(CoreSettings.DEFAULT);
    var row = new LiveSlice.Row(new Version(9), Slice.EMPTY);
    var wrong = new LiveSlice(List.of(row), true, Stamp.NONE);
    for (SwitchId id : ALL) {
      bench.agent(id).slices.replaceAll((_, slice) -> wrong);
      bench.slowDownWrites(id, 5_000);
      bench.connect(id);
    }
    long sent = bench.total(WRITES_SENT);
    bench.run(4_000);
    assertThat(bench.total(WRITES_SENT) - sent).isBetween(1_000L, SLICES / 2L);

    long advanced = bench.total(ROLLOUTS_ADVANCED);
    administer(bench);
    bench.run(100);
    assertThat(bench.total(ROLLOUTS_ADVANCED)).isEqualTo(advanced);
  }

  @Test
  void forAllSwitchesEachTenantIsReadOnceAndMostlyByAWorker() {
    Bench bench = reboot(loadedWithCacheOf(100 << 20));
    int[] byWorkers = {0};
    bench.meter =
        (_, piece, work) -> {
          int before = scans;
          work.run();
          byWorkers[0] += piece instanceof Effect.Compute ? scans - before : 0;
        };
    finish(bench);

    assertThat(scans).isBetween(TENANTS * 9 / 10, TENANTS * 11 / 10);
    assertThat(byWorkers[0]).isGreaterThan(TENANTS / 2);
  }

  @Test
  void oneSwitchIsRefilledAtOnceWithoutReadingWhatItsTenantsHaveElsewhere() {
    Bench bench = loadedWithCacheOf(4_000);
    FakeAgent agent = bench.agent(ALL.getFirst());
    var before = Map.copyOf(agent.slices);
    cutThePower(bench, ALL.getFirst());

    bench.connect(ALL.getFirst());
    bench.runUntil(() -> !agent.slices.isEmpty());

    assertThat(agent.slices).isEqualTo(before);
    assertThat(scans).isLessThan(before.size() / 10);
  }

  @Test
  void switchesThatTakeNoWriteHoldUpNoOtherAndOnlyTheyRaiseAnAlarm() {
    Bench bench = loaded(withRefillRate(500));
    List<SwitchId> mute = ALL.subList(0, 10);
    mute.forEach(id -> bench.slowDownWrites(id, 1_000_000));
    reboot(bench).run(65_000);

    assertThat(held(bench)).isBetween(SLICES / 2, SLICES * 85 / 100);
    assertThat(bench.alarms)
        .map(alarm -> new SwitchId(alarm.substring(0, alarm.indexOf(' '))))
        .containsExactlyInAnyOrderElementsOf(mute);
  }

  @Test
  void aTenantThatCommitsIsRepairedFirstAndOnlyOnce() {
    Bench bench = reboot(loaded(withRefillRate(5_000)));
    TenantId last =
        Collections.max(
            places.keySet(),
            (one, other) ->
                bench
                    .ledger()
                    .tenantOrUnborn(one)
                    .number()
                    .compareTo(bench.ledger().tenantOrUnborn(other).number()));
    bench.run(100);

    assertThat(bench.await(commit(bench, last, 2, 1)).hasCommitted()).isTrue();
    assertThat(isWhole(bench, last)).isTrue();
    assertThat(held(bench)).isLessThan(SLICES / 10);

    finish(bench);
    assertThat(bench.total(CoreCounters.Name.SLICES_SUSPECTED))
        .isEqualTo(SLICES - SWITCHES_OF_A_TENANT);
  }

  @Test
  void unplacedSwitchesWaitForThePlacedAndSoAreSentTheirSlicesOnce() {
    Bench bench = loaded(withRefillRate(5_000));
    cutThePower(bench);
    ALL.subList(0, SWITCHES / 2).forEach(bench::connect);
    List<SwitchId> unplaced = ALL.subList(SWITCHES / 2, SWITCHES);
    unplaced.forEach(id -> connectUnplaced(bench, id));
    bench.run(3_000);
    Report placed = Report.newBuilder().setCabling(Cabling.newBuilder().setAnswered(true)).build();
    unplaced.forEach(
        id -> bench.tellAll(new Event.AgentSaid(bench.streamsOf(id).getLast(), placed)));
    finish(bench);

    assertThat(written(bench)).isLessThan(SLICES * 21 / 20);
  }

  @Test
  void butNotForALinkThatMayNeverAnswer() {
    Bench bench = loaded(CoreSettings.DEFAULT);
    cutThePower(bench);
    ALL.forEach(id -> connectUnplaced(bench, id));
    bench.run(2_000);

    assertThat(held(bench)).isEqualTo(SLICES);
  }

  private static void connectUnplaced(Bench bench, SwitchId id) {
    Report.Builder hello = bench.agent(id).hello().toBuilder();
    hello.getHelloBuilder().getCablingBuilder().setUnplaced(true);
    bench.connect(id, hello.build());
  }

  @Test
  void aControllerThatSeldomComesByRefillsAFewSwitchesInOneFlush() {
    Bench bench = loaded(CoreSettings.DEFAULT);
    List<SwitchId> few = ALL.subList(0, 9);
    few.forEach(id -> cutThePower(bench, id));
    int lost = SLICES - held(bench);
    long[] mostWrites = watchMost(bench, WRITES_SENT);
    few.forEach(bench::connect);
    for (int flushes = 0; flushes < 20; flushes++) {
      bench.standStill(150);
      bench.run(1);
    }

    assertThat(mostWrites[0]).isEqualTo(lost);
  }

  @Test
  void newsOfTheFabricReachesManyWaitingCommitsOverSeveralFlushes() {
    Bench bench = loaded(CoreSettings.DEFAULT);
    ALL.forEach(id -> bench.slowDownWrites(id, 4_000));
    places.keySet().stream().limit(500).forEach(tenant -> commit(bench, tenant, 2, 1));
    bench.run(3_000);
    long advanced = bench.total(ROLLOUTS_ADVANCED);
    long[] most = watchMost(bench, ROLLOUTS_ADVANCED);

    administer(bench);
    bench.run(20);

    assertThat(bench.total(ROLLOUTS_ADVANCED) - advanced).isGreaterThanOrEqualTo(500);
    assertThat(most[0]).isLessThan(200);
  }

  static CoreSettings withRefillRate(int entriesPerSecond) {
    CoreSettings usual = CoreSettings.DEFAULT;
    return new CoreSettings(
        usual.shardCount(),
        usual.silenceMs(),
        usual.graceMs(),
        usual.repairEntriesPerSecond(),
        entriesPerSecond,
        usual.queuedCalls(),
        usual.fewEdges(),
        usual.window(),
        usual.retention(),
        usual.restoreMargin(),
        usual.inlineSteps());
  }
}
