package dev.hitless.controller.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.controller.core.event.CallId;
import dev.hitless.policy.Change;
import dev.hitless.policy.DatapathId;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.Port;
import dev.hitless.policy.SwitchId;
import dev.hitless.policy.TenantId;
import dev.hitless.protocol.FabricPatches;
import dev.hitless.wire.ledger.AdminRecord;
import dev.hitless.wire.ledger.PutFabric;
import dev.hitless.wire.peer.Stage;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A small edit of the fabric has only the switches surveyed that it concerns. */
class ConcernedSwitchesTest {
  private static final int CAPACITY = 100;
  private static final List<SwitchId> RING =
      IntStream.range(100, 200).mapToObj(n -> new SwitchId("s" + n)).toList();

  private final Bench bench = new Bench(ring());

  @BeforeEach
  void createTenant() {
    Change change = new Change.Builder().put(at(0), ThreeSwitches.rule(1)).build(false);
    bench.await(
        bench.call(
            bench.controllers.firstKey(),
            Bench.commitOf(new TenantId("acme"), "r1", change, Stage.COLLECTED)));
    bench.run(2_000);
  }

  @Test
  void aNewCapacityIsNewsForItsSwitchAlone() {
    assertThat(surveyedBy(() -> edit(fabric -> resized(fabric, at(5), CAPACITY + 1))))
        .containsExactly(at(5));
  }

  @Test
  void aRemovedLinkIsNewsForItsEnds() {
    assertThat(surveyedBy(() -> edit(fabric -> fabric.unlink(new Port(at(5), 1)))))
        .containsExactly(at(5), at(6));
    assertThat(bench.agent(at(6)).openLinks).containsExactly(1);
    assertThat(bench.ledger().isolatedSwitches().closing()).isEmpty();
  }

  @Test
  void aSwitchThatComesBackIsNewsForItsNeighboursAndAFewWitnesses() {
    bench.disconnect(at(5));
    edit(fabric -> fabric.remove(at(5)));
    edit(_ -> ring().toBuilder());
    bench.run(2_000);
    assertThat(bench.agent(at(6)).openLinks).containsExactly(1);

    List<SwitchId> surveyed = surveyedBy(() -> bench.connect(at(5)));

    assertThat(bench.agent(at(6)).openLinks).containsExactly(1, 2);
    assertThat(surveyed).contains(at(4), at(5), at(6)).hasSizeBetween(10, 20);
  }

  @Test
  void theEndOfAnEvictionIsNewsForAFewSwitchesThatOlderDisksWouldAwait() {
    bench.disconnect(at(0));
    bench.await(bench.administer(AdminRecord.newBuilder().setEvict(at(0).value())));

    List<SwitchId> surveyed = surveyedBy(() -> bench.connect(at(0)));

    assertThat(bench.ledger().evicted()).isEmpty();
    assertThat(surveyed).hasSizeBetween(10, 20);
  }

  @Test
  void editsElsewhereDoNotKeepASlowSwitchFromBecomingReady() {
    bench.slowDown(at(5), 500);
    edit(fabric -> fabric.link(new Port(at(5), 3), new Port(at(7), 3), false));
    assertThat(bench.ledger().isUnready(at(5))).isTrue();

    for (int round = 1; round <= 30; round++) {
      int capacity = CAPACITY + round;
      edit(fabric -> resized(fabric, at(50), capacity));
      bench.run(100);
    }

    assertThat(bench.ledger().unready()).isEmpty();
  }

  @Test
  void anAnswerFromBeforeItsOwnEditDoesNotMakeASwitchReady() {
    bench.slowDown(at(5), 500);
    edit(fabric -> fabric.link(new Port(at(5), 3), new Port(at(7), 3), false));
    bench.run(300);
    edit(fabric -> fabric.link(new Port(at(5), 4), new Port(at(8), 3), false));
    long editedMs = bench.nowMs();

    bench.runUntil(() -> !bench.ledger().isUnready(at(5)));

    assertThat(bench.nowMs() - editedMs).isGreaterThan(450);
  }

  private List<SwitchId> surveyedBy(Runnable cause) {
    Map<SwitchId, Integer> before =
        RING.stream().collect(Collectors.toMap(id -> id, id -> bench.agent(id).surveys));
    cause.run();
    bench.run(2_000);
    return RING.stream()
        .filter(id -> before.getOrDefault(id, 0) != bench.agent(id).surveys)
        .toList();
  }

  private void edit(UnaryOperator<Fabric.Builder> change) {
    Fabric before = bench.ledger().fabric();
    var put =
        PutFabric.newBuilder()
            .setBaseRevision(bench.ledger().fabricRevision())
            .setPatch(FabricPatches.between(before, change.apply(before.toBuilder()).build()));
    CallId call = bench.administer(AdminRecord.newBuilder().setPutFabric(put));
    assertThat(bench.await(call).hasDone()).isTrue();
  }

  private static Fabric.Builder resized(Fabric.Builder fabric, SwitchId id, int capacity) {
    return fabric.put(id, capacity, false, DatapathId.NONE);
  }

  private static SwitchId at(int place) {
    return RING.get(place % RING.size());
  }

  private static Fabric ring() {
    var fabric = new Fabric.Builder();
    RING.forEach(id -> fabric.add(id, CAPACITY, false));
    for (int place = 0; place < RING.size(); place++) {
      fabric.link(new Port(at(place), 1), new Port(at(place + 1), 2), false);
    }
    return fabric.build();
  }
}
