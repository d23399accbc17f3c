package dev.hitless.controller.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.ledger.store.MemoryStore;
import dev.hitless.policy.Change;
import dev.hitless.policy.Match;
import dev.hitless.policy.TenantId;
import dev.hitless.protocol.GuardSpecs;
import dev.hitless.wire.agent.Guard;
import dev.hitless.wire.ledger.AdminRecord;
import dev.hitless.wire.ledger.Hold;
import dev.hitless.wire.ledger.ReleaseSwitches;
import dev.hitless.wire.peer.Answer;
import dev.hitless.wire.peer.Stage;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RestoredGuardsTest extends ThreeSwitches {
  private static final TenantId FRESH = new TenantId("fresh");

  @Test
  void aGuardCoversALostTenantThatIsMadeAgain() {
    MemoryStore backup = bench.copyLedger();
    add(guard("smb", 1).addTenants(makeFresh()).addTenantNames(FRESH.value()));

    restore(backup);

    assertThat(bench.agent(WEST).guards.getFirst().getTenantsList()).containsExactly(makeFresh());
  }

  @Test
  void aGuardThatHadEndedMakesWayForALaterOneAtTheLimit() {
    IntStream.range(0, GuardSpecs.MAX_GUARDS).forEach(n -> add(guard("old-" + n, 1)));
    MemoryStore backup = bench.copyLedger();
    remove("old-7");
    add(guard("later", 1));

    restore(backup);

    assertThat(names()).hasSize(GuardSpecs.MAX_GUARDS).contains("later").doesNotContain("old-7");
  }

  @Test
  void itAlsoDoesWhereATableHasNoRoomForBoth() {
    add(guard("ended", 60));
    add(guard("small", 1));
    MemoryStore backup = bench.copyLedger();
    remove("ended");
    remove("small");
    add(guard("later", 60));

    restore(backup);

    assertThat(names()).containsExactly("small", "later");
  }

  @Test
  void soDoesOneThatOnlyASwitchWhichWasAwayStillShows() {
    MemoryStore backup = bench.copyLedger();
    add(guard("ended", 60));
    bench.disconnect(EAST);
    remove("ended");
    add(guard("later", 60));

    restore(backup);

    assertThat(names()).containsExactly("later");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aGuardEndsOnTimeThoughTheLedgersAgeHasGoneBack(boolean isInBackup) {
    MemoryStore backup = bench.copyLedger();
    long endMs = bench.nowMs() + 100_000;
    add(guard("brief", 1).setExpiresMs(100_000));
    backup = isInBackup ? bench.copyLedger() : backup;
    bench.run(60_000);

    restore(backup);

    bench.run(endMs - bench.nowMs());
    assertThat(names()).containsExactly("brief");
    bench.run(25_000);
    assertThat(names()).isEmpty();
  }

  @Test
  void clocksThatDisagreeCutNoGuardShort() {
    MemoryStore backup = bench.copyLedger();
    add(guard("brief", 1).setExpiresMs(100_000));
    bench.kill(bench.controllers.firstKey());
    bench.clockErrorsMs.put(bench.controllers.lastKey(), 200_000L);

    restore(backup);
    bench.run(40_000);

    assertThat(names()).containsExactly("brief");
  }

  @Test
  void releasingTheOnlySwitchThatShowsALostGuardDoesNotLiftIt() {
    MemoryStore old = bench.copyLedger();
    List.of(WEST, EAST).forEach(bench::disconnect);
    add(guard("smb", 1));
    bench.agent(CORE).mark = bench.ledger().markForSwitches();
    bench.startFrom(old);
    List.of(WEST, CORE, EAST).forEach(bench::connect);
    bench.run(5_000);
    assertThat(bench.ledger().quarantines().current()).containsOnlyKeys(CORE);
    var release = ReleaseSwitches.newBuilder().addSwitches(CORE.value()).setOverwrite(true);

    Answer answer = bench.await(bench.administer(AdminRecord.newBuilder().setRelease(release)));
    bench.disconnect(CORE);
    bench.connect(CORE);
    bench.run(5_000);

    assertThat(bench.agent(CORE).guards).hasSize(1);
    assertThat(answer.getRefused().getMessage()).contains("smb", "restore --confirm");
    administer(AdminRecord.newBuilder().setHold(Hold.Cause.OPERATOR));
    assertThat(accept().hasDone()).isTrue();
    bench.runUntil(() -> names().contains("smb"));
  }

  @Test
  void aLostGuardIsKeptThoughAnotherHasExpiredOnTheOldDisks() {
    add(guard("brief", 1).setExpiresMs(20_000));
    MemoryStore old = bench.copyLedger();
    add(guard("smb", 1));
    bench.agent(CORE).mark = bench.ledger().markForSwitches();
    bench.startFrom(old);
    bench.run(60_000);
    assertThat(bench.ledger().guards().getGuardsList()).isEmpty();

    restore(bench.copyLedger());
    bench.run(25_000);

    assertThat(names()).containsExactly("smb");
  }

  @Test
  void aLostGuardCoversItsTenantUnderTheBackupsNumberToo() {
    MemoryStore older = bench.copyLedger();
    int first = makeFresh();
    MemoryStore newer = bench.copyLedger();
    restore(older);
    int second = makeFresh();
    add(guard("smb", 1).addTenants(second).addTenantNames(FRESH.value()));

    restore(newer);

    assertThat(bench.agent(WEST).guards.getFirst().getTenantsList()).containsExactly(second, first);
  }

  @Test
  void aSwitchThatMayShowALostGuardIsNotReleasedUnheard() {
    MemoryStore old = bench.copyLedger();
    List.of(WEST, EAST).forEach(bench::disconnect);
    add(guard("smb", 1));
    bench.agent(CORE).mark = bench.ledger().markForSwitches();
    bench.startFrom(old);
    List.of(WEST, CORE, EAST).forEach(bench::connect);
    bench.run(5_000);
    bench.disconnect(CORE);
    bench.run(1_000);
    var release = ReleaseSwitches.newBuilder().addSwitches(CORE.value()).setOverwrite(true);

    Answer answer = bench.await(bench.administer(AdminRecord.newBuilder().setRelease(release)));
    bench.connect(CORE);
    bench.run(5_000);

    assertThat(bench.agent(CORE).guards).hasSize(1);
    assertThat(answer.getRefused().getMessage()).contains(CORE.value(), "guards");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aGuardThatEndsDuringTheQuarantineIsNotLost(boolean expires) {
    add(guard("smb", 1).setExpiresMs(expires ? 20_000 : 0));
    MemoryStore old = bench.copyLedger();
    makeFresh();
    bench.startFrom(old);
    List.of(WEST, CORE, EAST).forEach(bench::connect);
    bench.run(60_000);
    if (!expires) {
      remove("smb");
    }

    var release = ReleaseSwitches.newBuilder().addSwitches(CORE.value()).setOverwrite(true);
    administer(AdminRecord.newBuilder().setRelease(release));

    assertThat(bench.ledger().quarantines().current()).isEmpty();
  }

  private int makeFresh() {
    Change change = new Change.Builder().put(CORE, rule(1)).build(false);
    bench.await(submit(Bench.commitOf(FRESH, "first", change, Stage.IN_FORCE)));
    return bench.ledger().tenant(FRESH).orElseThrow().number().value();
  }

  private void restore(MemoryStore backup) {
    bench.startFrom(backup);
    bench.run(15_000);
    startByForce();
    List.of(WEST, CORE, EAST).forEach(bench::connect);
    bench.run(1_000);
    assertThat(accept().hasDone()).isTrue();
    bench.runUntil(() -> !bench.ledger().quarantines().isHeld());
  }

  private static Guard.Builder guard(String name, int entries) {
    var guard = Guard.newBuilder().setName(name);
    IntStream.rangeClosed(1, entries)
        .forEach(
            port -> guard.addDenyBuilder().setIpVersion(4).setIpProto(Match.TCP).setDstPort(port));
    return guard;
  }

  private void add(Guard.Builder guard) {
    administer(AdminRecord.newBuilder().setAddGuard(guard));
  }

  private void remove(String name) {
    administer(AdminRecord.newBuilder().setRemoveGuard(name));
  }

  private void administer(AdminRecord.Builder change) {
    assertThat(bench.await(bench.administer(change)).hasDone()).isTrue();
    bench.run(100);
  }

  private List<String> names() {
    return bench.agent(WEST).guards.stream().map(Guard::getName).toList();
  }
}
