package dev.hitless.controller.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.policy.Change;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.Version;
import dev.hitless.protocol.FabricSpecs;
import dev.hitless.wire.api.CommitPhase;
import dev.hitless.wire.ledger.AdminRecord;
import dev.hitless.wire.ledger.PutFabric;
import dev.hitless.wire.peer.Answer;
import dev.hitless.wire.peer.Stage;
import java.util.Objects;
import java.util.stream.IntStream;

/** What the tests of confirm windows share. */
abstract class Unconfirmed extends ThreeSwitches {
  /** Leaves acme at version 3, with one rule of its eleven. */
  void dropRulesUnconfirmed() {
    commit(rules(2, 11), Stage.COLLECTED);
    var drop = new Change.Builder();
    IntStream.rangeClosed(2, 11).forEach(priority -> drop.delete(CORE, rule(priority)));
    bench.await(submit(call(drop, Stage.COLLECTED).setConfirmWithinMs(3_000)));
  }

  static Change.Builder rules(int first, int last) {
    var change = new Change.Builder();
    IntStream.rangeClosed(first, last).forEach(priority -> change.put(CORE, rule(priority)));
    return change;
  }

  Answer setCore(int capacity, boolean draining) {
    Fabric fabric =
        new Fabric.Builder()
            .add(WEST, 100, false)
            .add(CORE, capacity, draining)
            .add(EAST, 100, false)
            .build();
    var put = PutFabric.newBuilder().setFabric(FabricSpecs.write(fabric));
    return bench.await(bench.administer(AdminRecord.newBuilder().setPutFabric(put)));
  }

  /** The ledger stalls for 5 s while the commit record is on its way. The window is 6 s. */
  void commitThroughAStall() {
    Controller owner = Objects.requireNonNull(bench.controllers.get(owner()));
    submit(call(rules(2, 2), Stage.COMMITTED).setConfirmWithinMs(6_000).setTimeoutMs(30_000));
    bench.runUntil(
        () -> owner.queued(ACME).stream().anyMatch(q -> q.getPhase() == CommitPhase.COMMITTING));
    bench.standStill(5_000);
    bench.runUntil(() -> acme().version().equals(new Version(2)));
  }

  void assertRolledBackBetween(long fromMs, long untilMs) {
    bench.run(fromMs);
    assertThat(acme().version()).isEqualTo(new Version(2));
    bench.run(untilMs - fromMs);
    assertThat(acme().version()).isEqualTo(new Version(3));
  }

  void commitUnconfirmed(int priority, int confirmWithinMs) {
    var change = new Change.Builder().put(CORE, rule(priority));
    bench.await(
        submit(
            call(change, Stage.IN_FORCE)
                .setConfirmWithinMs(confirmWithinMs)
                .setConfirmsUpTo(Integer.MAX_VALUE)));
  }
}
