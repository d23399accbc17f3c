package dev.hitless.controller.core;

import static dev.hitless.controller.core.Bench.LEAF;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.controller.core.event.CallId;
import dev.hitless.controller.core.event.CoreSettings;
import dev.hitless.controller.core.event.Event;
import dev.hitless.ledger.state.ControllerId;
import dev.hitless.ledger.state.LedgerClock;
import dev.hitless.ledger.state.Tenant;
import dev.hitless.policy.Change;
import dev.hitless.policy.TenantId;
import dev.hitless.policy.Version;
import dev.hitless.wire.peer.Call;
import dev.hitless.wire.peer.Stage;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class WrongClockTest {
  private static final long HOUR_MS = 3_600_000;
  private static final ControllerId C1 = new ControllerId("c1");
  private static final ControllerId C2 = new ControllerId("c2");
  private static final ControllerId C3 = new ControllerId("c3");

  /** Enough for every controller to own some. */
  private static final List<TenantId> TENANTS =
      IntStream.range(0, 12).mapToObj(number -> new TenantId("t" + number)).toList();

  @ParameterizedTest
  @CsvSource({"26, 0", "-26, 0", "0, 26", "0, -26"})
  void anOutlierHasNoShardsUntilItsClockIsMended(long firstHours, long secondHours) {
    Bench bench = start(firstHours * HOUR_MS, secondHours * HOUR_MS, 0);
    ControllerId outlier = firstHours == 0 ? C2 : C1;

    assertThat(bench.ledger().ownership().owners()).doesNotContain(outlier);
    assertThat(bench.alarms)
        .anyMatch(alarm -> alarm.startsWith("the clock of " + outlier + " is 93"));
    commitAll(bench, "r", 0);
    assertThat(
            bench.ledger().archive().step(first(bench), new Version(1)).orElseThrow().getTimeMs())
        .isBetween(1_800_000_000_000L, 1_800_000_010_000L);

    bench.clockErrorsMs.clear();
    bench.runUntil(() -> bench.ledger().ownership().owners().contains(outlier));
  }

  @Test
  void twoThatDisagreeRaiseAnAlarmAndBothKeepTheirShards() {
    Bench bench = start(0, HOUR_MS);

    assertThat(bench.alarms).hasSize(2);
    assertThat(bench.ledger().ownership().owners()).contains(C1, C2);
  }

  @ParameterizedTest
  @CsvSource({"true", "false"})
  void theLedgerAgesByOneStopwatchOnlyIfThatIsTheOnlyVoters(boolean otherVotes) {
    Bench bench = start(0, 0);
    bench.tellAll(
        new Event.MembersChanged(Set.of(C1, C2), otherVotes ? Set.of(C1, C2) : Set.of(C1)));
    bench.kill(C2);
    bench.run(11_000);
    long ageMs = bench.ledger().ageMs();

    bench.run(25_000);

    assertThat(bench.ledger().ageMs() == ageMs).as("whether it stands still").isEqualTo(otherVotes);
  }

  @Test
  void aWrongClockIsBetterThanNoOwner() {
    Bench bench = start(0, HOUR_MS, -HOUR_MS);
    assertThat(bench.ledger().ownership().owners()).containsOnly(C1);

    bench.kill(C1);

    bench.runUntil(() -> !bench.ledger().ownership().owners().contains(C1));
  }

  @Test
  void aControllerThatLagsIsNotTakenForAWrongClock() {
    Bench bench = start(0, 0, 0);
    bench.lag(C2, 12_000);
    bench.run(26_000);

    assertThat(bench.alarms).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void noClockAndNoOutageMakesARequestIdExpire(int controllers) {
    Bench bench = start(new long[controllers]);
    commitAll(bench, "before", 0);
    for (long hours : new long[] {26, -26, 0}) {
      bench.clockErrorsMs.put(C1, hours * HOUR_MS);
      commitAll(bench, "stepped-" + hours, 0);
      bench.restartAll(0);
      commitAll(bench, "started-" + hours, 0);
    }
    bench.restartAll(72 * HOUR_MS);
    commitAll(bench, "after", 0);

    assertThat(TENANTS).allMatch(id -> bench.ledger().archive().outcome(id, "before").isPresent());
  }

  @ParameterizedTest
  @ValueSource(longs = {HOUR_MS, -HOUR_MS})
  void aConfirmWindowEndsOnTimeAcrossHandoversWithAWrongClock(long errorMs) {
    Bench bench = start(0, 0, 0);
    bench.clockErrorsMs.put(C2, errorMs);
    commitAll(bench, "r", 5_000);
    bench.run(2_000);
    bench.kill(C3);

    assertRolledBackBetween(bench, 2_800, 3_300);
  }

  @ParameterizedTest
  @CsvSource({"1, 1", "1, -1", "2, 1", "2, -1"})
  void withoutAMajorityAConfirmWindowEndsAtMostTwoTicksLate(int controllers, long hours) {
    Bench bench = start(new long[controllers]);
    commitAll(bench, "r", 60_000);
    bench.run(50_000);
    bench.clockErrorsMs.put(C1, hours * HOUR_MS);
    bench.restartAll(0);

    assertRolledBackBetween(bench, 9_800, 10_000 + 2 * LedgerClock.TICK_MS + 500);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aStepOfAllClocksEndsNoConfirmWindowEarly(boolean restartInTurn) {
    Bench bench = start(0, 0, 0);
    commitAll(bench, "r", 90_000);
    for (ControllerId id : List.of(C1, C2, C3)) {
      bench.clockErrorsMs.put(id, 2 * HOUR_MS);
      bench.run(4_000);
    }
    for (ControllerId id : List.of(C1, C2, C3)) {
      if (restartInTurn) {
        bench.restart(id);
      }
      bench.run(6_000);
    }

    assertRolledBackBetween(bench, 59_800, 60_000 + 2 * LedgerClock.TICK_MS + 500);
  }

  @Test
  void norDoesItIfAllControllersThenRestartAtOnce() {
    Bench bench = start(0, 0, 0);
    commitAll(bench, "r", 90_000);
    List.of(C1, C2, C3).forEach(id -> bench.clockErrorsMs.put(id, 2 * HOUR_MS));
    bench.run(5_000);

    bench.restartAll(1_000);

    assertRolledBackBetween(bench, 83_800, 84_000 + 2 * LedgerClock.TICK_MS + 500);
  }

  @Test
  void aConfirmWindowThatEndedWhileTheClusterWasOffIsOverAtOnce() {
    Bench bench = start(0, 0, 0);
    commitAll(bench, "r", HOUR_MS);
    bench.clockErrorsMs.put(C1, -100 * HOUR_MS);
    bench.restartAll(72 * HOUR_MS);

    assertRolledBackBetween(bench, 0, 3_000);
  }

  @ParameterizedTest
  @ValueSource(longs = {HOUR_MS, -HOUR_MS})
  void aCommitOutlastsAHandoverToAWrongClock(long errorMs) {
    Bench bench = start(0, errorMs);
    bench.agent(LEAF).connected = false;
    List<CallId> calls = TENANTS.stream().map(id -> bench.call(C1, change(id, "r"))).toList();
    bench.runUntil(() -> first(bench).open().isPresent());
    bench.handOver(C2);
    bench.run(1_000);
    bench.disconnect(LEAF);
    bench.connect(LEAF);

    assertThat(calls).allMatch(call -> bench.await(call).hasCommitted());
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void aCommitIsNotMadeAfterItsDeadlineThoughTheClockWentBack(int controllers) {
    Bench bench = start(new long[controllers]);
    bench.agent(LEAF).connected = false;
    TENANTS.forEach(id -> bench.call(C1, change(id, "r")));
    bench.run(100);
    bench.clockErrorsMs.put(C1, -HOUR_MS);
    bench.agent(LEAF).connected = true;
    bench.restartAll(HOUR_MS);
    bench.run(3_000);

    assertThat(bench.ledger().tenants())
        .hasSameSizeAs(TENANTS)
        .allMatch(tenant -> tenant.open().isEmpty() && tenant.version().equals(Version.NONE));
  }

  private static Bench start(long... clockErrorsMs) {
    return new Bench(Bench.oneSwitch(), CoreSettings.DEFAULT, clockErrorsMs);
  }

  private static Tenant first(Bench bench) {
    return bench.ledger().tenantOrUnborn(TENANTS.getFirst());
  }

  private static Call.Builder change(TenantId tenant, String requestId) {
    Change change = new Change.Builder().put(LEAF, ThreeSwitches.rule(1)).build(false);
    return Bench.commitOf(tenant, requestId, change, Stage.COMMITTED);
  }

  private static void commitAll(Bench bench, String requestId, long confirmWithinMs) {
    bench.runUntil(
        () ->
            bench.controllers.values().stream()
                .allMatch(each -> each.isReady() && each.reaches(LEAF)));
    TENANTS.stream()
        .map(id -> bench.call(C1, change(id, requestId).setConfirmWithinMs(confirmWithinMs)))
        .toList()
        .forEach(call -> assertThat(bench.await(call).hasCommitted()).isTrue());
  }

  private static void assertRolledBackBetween(Bench bench, long fromMs, long untilMs) {
    bench.run(fromMs);
    assertThat(bench.rollbacks).isEmpty();
    bench.run(untilMs - fromMs);
    assertThat(bench.rollbacks).hasSameSizeAs(TENANTS);
  }
}
