package dev.hitless.controller.core;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.hitless.ledger.store.MemoryStore;
import dev.hitless.policy.Change;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.SwitchId;
import dev.hitless.protocol.FabricSpecs;
import dev.hitless.protocol.FormatLevel;
import dev.hitless.wire.ledger.AdminRecord;
import dev.hitless.wire.ledger.PutFabric;
import dev.hitless.wire.ledger.StoredOwnership;
import dev.hitless.wire.ledger.StoredTenant;
import dev.hitless.wire.peer.Call;
import dev.hitless.wire.peer.Stage;
import java.util.List;
import org.junit.jupiter.api.Test;

/** States that only the first release leaves behind, after the level has been raised. */
class FirstLevelDataTest extends Unconfirmed {
  private static final byte[] OWNERSHIP_KEY = {'o'};
  private static final byte[] ACME_KEY = "tacme ~".getBytes(UTF_8);

  @Test
  void aRollbackOutlastsALackOfRoom() throws InvalidProtocolBufferException {
    takeTheRoomOfARollback();
    bench.run(30_000);
    assertThat(setCore(100, false).hasDone()).isTrue();

    assertSettles();
    assertThat(acme().committed().sliceOn(CORE).ruleCount()).isEqualTo(11);
    assertThat(bench.alarms).isEmpty();
  }

  @Test
  void aRollbackWaitsForRoomHoweverLongThatTakes() throws InvalidProtocolBufferException {
    takeTheRoomOfARollback();
    bench.run(420_000);
    assertThat(bench.alarms).singleElement().asString().contains("acme is not yet rolled back");

    assertThat(setCore(100, false).hasDone()).isTrue();

    assertSettles();
    assertThat(acme().committed().sliceOn(CORE).ruleCount()).isEqualTo(11);
  }

  @Test
  void oneWhosePolicyHasBecomeInvalidIsGivenUpAndRememberedUntilTheTenantsNextCommit()
      throws InvalidProtocolBufferException {
    var leave = new Change.Builder().delete(CORE, rule(1));
    bench.await(submit(call(leave, Stage.COLLECTED).setConfirmWithinMs(10_000)));
    startAtFirstLevel(bench.copyLedger(), List.of(WEST, CORE, EAST));
    Fabric edges = new Fabric.Builder().add(WEST, 100, false).add(EAST, 100, false).build();
    var put = PutFabric.newBuilder().setFabric(FabricSpecs.write(edges));
    assertThat(bench.await(bench.administer(AdminRecord.newBuilder().setPutFabric(put))).hasDone())
        .isTrue();
    raiseLevel();
    bench.run(30_000);
    assertThat(acme().reserved()).isEmpty();
    assertThat(bench.alarms).anyMatch(each -> each.contains("acme could not be rolled back"));
    bench.restartAll(0);
    bench.run(3_000);

    assertThat(bench.ledger().abandonedRollbacks().all())
        .singleElement()
        .matches(each -> each.getTenant().equals("acme") && each.getWhy().contains("core"));

    assertThat(commit(new Change.Builder(), Stage.COMMITTED).hasCommitted()).isTrue();
    bench.run(100);
    assertThat(bench.ledger().abandonedRollbacks().all()).isEmpty();
  }

  @Test
  void whatWasSaidToBeInForceAndNotRecordedIsNotTakenBack() throws InvalidProtocolBufferException {
    commit(new Change.Builder().put(CORE, rule(2)), Stage.IN_FORCE);
    MemoryStore ledger = bench.copyLedger();
    var stored = StoredTenant.parseFrom(requireNonNull(ledger.get(ACME_KEY))).toBuilder();
    ledger.put(
        ACME_KEY, stored.setInForce(1).clearAnnounced().clearInForceExact().build().toByteArray());
    bench.disconnect(EAST);
    startAtFirstLevel(ledger, List.of(WEST, CORE));
    raiseLevel();
    bench.run(35_000);

    var status = Call.newBuilder().setKind(Call.Kind.STATUS).setTenant(ACME.value());
    assertThat(bench.await(submit(status)).getUndecided().getPendingSwitchesList())
        .containsExactly("east");
    bench.connect(EAST);
    assertThat(bench.await(submit(status)).getCommitted().getInForceVersion()).isEqualTo(2);
    assertThat(acme().isInForceExact()).isTrue();
  }

  /** At the first level, an edit of the fabric can do that. */
  private void takeTheRoomOfARollback() throws InvalidProtocolBufferException {
    dropRulesUnconfirmed();
    startAtFirstLevel(bench.copyLedger(), List.of(WEST, CORE, EAST));
    assertThat(setCore(5, false).hasDone()).isTrue();
    raiseLevel();
  }

  private void startAtFirstLevel(MemoryStore ledger, List<SwitchId> connected)
      throws InvalidProtocolBufferException {
    var map = StoredOwnership.parseFrom(requireNonNull(ledger.get(OWNERSHIP_KEY))).toBuilder();
    ledger.put(OWNERSHIP_KEY, map.setLevel(FormatLevel.FIRST_RELEASE).build().toByteArray());
    bench.level = FormatLevel.FIRST_RELEASE;
    bench.startFrom(ledger);
    connected.forEach(bench::connect);
    bench.run(1_000);
  }

  private void raiseLevel() {
    bench.raiseLevel();
    bench.restartAll(0);
    bench.runUntil(() -> bench.ledger().ownership().level() == FormatLevel.SUPPORTED);
  }
}
