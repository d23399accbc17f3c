package dev.hitless.controller.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.controller.core.event.CallId;
import dev.hitless.controller.core.event.CoreSettings;
import dev.hitless.ledger.state.Archive;
import dev.hitless.network.compile.Compiler;
import dev.hitless.policy.Action;
import dev.hitless.policy.Attachment;
import dev.hitless.policy.Change;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.Match;
import dev.hitless.policy.Port;
import dev.hitless.policy.Rule;
import dev.hitless.policy.Slice;
import dev.hitless.policy.SwitchId;
import dev.hitless.policy.Version;
import dev.hitless.protocol.FabricPatches;
import dev.hitless.protocol.FormatLevel;
import dev.hitless.wire.ledger.AdminRecord;
import dev.hitless.wire.ledger.Provenance;
import dev.hitless.wire.ledger.PutFabric;
import dev.hitless.wire.peer.Answer;
import dev.hitless.wire.peer.Call;
import dev.hitless.wire.peer.Compile;
import dev.hitless.wire.peer.Stage;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No edit in a confirm window stops its rollback, and no rollback undoes what it must keep. */
class WayBackTest extends TwoLeaves {
  /** The database's switch needs an entry for each machine, but not under the narrow rule. */
  private static final String WIDE = FILE.replace("from: web, to: db", "from: db, to: web");

  private static final String NARROW = FILE.replace("from: web, to: db", "from: web, to: web");
  private static final int WINDOW_MS = 60_000;

  @BeforeEach
  void startSmall() {
    start(200, Archive.USUAL_RETENTION.toBuilder());
  }

  private Call.Builder bootFar(int number) {
    return edit("vm-" + number, machine(number, FAR));
  }

  private void narrowForAWhile() {
    commit(file(WIDE));
    commit(bootFar(1));
    commit(
        file(NARROW).setConfirmWithinMs(WINDOW_MS).setWait(Stage.COLLECTED).setTimeoutMs(30_000));
  }

  @Test
  void anEditThatQueuesBehindAWindowIsJudgedByItsRollback() {
    commit(file(FILE));
    bench.slowDownWrites(Bench.LEAF, 200);
    submit(boot(2));
    bench.runUntil(() -> shop().open().isPresent());
    submit(file(FILE.replace("10.0.9.9", "10.0.9.8")).setConfirmWithinMs(3_000));

    assertThat(conflict(edit("vm-1", machine(1).replace("10.0.1.1", "10.0.9.9"))))
        .contains("awaits confirmation", "vm-1 has the address of db");
    awaitRollback(3_000);
  }

  @Test
  void anEditIsRefusedIfItLeavesItsRollbackNoRoom() {
    narrowForAWhile();
    fill(Bench.LEAF);

    List<Answer> answers =
        IntStream.rangeClosed(2, 12).mapToObj(number -> send(bootFar(number))).toList();

    assertThat(answers.getLast().getRefused().getMessage())
        .contains("leaf has room for", "rollback");
    commit(edit("vm-1", "null"));
    awaitRollback(WINDOW_MS);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theRoomThatEditsAddToARollbackIsKeptFromOthers(boolean restarts) {
    narrowForAWhile();
    IntStream.rangeClosed(2, 12).forEach(number -> commit(bootFar(number)));
    var reserved = shop().reserved();
    if (restarts) {
      bench.restartAll(0);
      bench.run(5_000);
    }
    assertThat(shop().reserved()).isEqualTo(reserved);
    bench.run(15_000);

    fill(Bench.LEAF);

    awaitRollback(WINDOW_MS);
    assertThat(shop().committed().sliceOn(FAR).attachmentCount()).isEqualTo(12);
  }

  @Test
  void soIsWhatAnEditWillAddWhileItsWaveIsOpenAndNoLongerOnceItIsAborted() {
    narrowForAWhile();
    int before = shop().reserved().getOrDefault(Bench.LEAF, Slice.EMPTY).size();
    bench.agent(FAR).connected = false;

    CallId boot = submit(bootFar(2));
    bench.runUntil(() -> shop().open().isPresent());
    assertThat(shop().reserved().getOrDefault(Bench.LEAF, Slice.EMPTY).size())
        .isGreaterThan(before);

    assertThat(bench.await(boot).hasRefused()).isTrue();
    assertThat(shop().reserved().getOrDefault(Bench.LEAF, Slice.EMPTY).size()).isEqualTo(before);
  }

  @Test
  void aDeletionWithAWindowLeavesNoSilentEdgeThatItsRollbackWouldWaitFor() {
    commit(file(FILE));
    commit(bootFar(1).setWait(Stage.COLLECTED).setTimeoutMs(30_000));
    bench.agent(FAR).connected = false;

    send(deletion().setConfirmWithinMs(2_000).setWait(Stage.COMMITTED));
    bench.run(15_000);

    assertThat(ports()).containsExactly(999);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRollbackTakesNoMachineOutFromUnderABlock(boolean isAutomatic) {
    commit(file(FILE));
    commit(boot(2));
    int blocked = commit(putting(FAR, new Rule(3_000, Match.ALL, Action.DROP)));
    commit(file(RISKY).setConfirmWithinMs(isAutomatic ? 3_000 : 0));
    commit(bootFar(1));
    commit(edit("vm-1", machine(1, Bench.LEAF)));
    assertThat(isBlocked(1, Bench.LEAF)).isTrue();

    if (isAutomatic) {
      awaitRollback(3_000);
    } else {
      commit(rollbackTo(blocked));
    }

    assertThat(source()).contains("443");
    assertThat(isBlocked(1, Bench.LEAF)).isTrue();
  }

  @Test
  void aMachineThatOnlyTheUndoneFilePutUnderABlockGoesFree() {
    String file = FILE.replace("rules:", "  own: %s\nrules:");
    commit(file(file.formatted(machine(3, Bench.LEAF))));
    int blocked = commit(putting(FAR, new Rule(3_000, Match.ALL, Action.DROP)));
    commit(file(file.formatted(machine(3, FAR))));
    commit(file(file.formatted(machine(3, Bench.LEAF))));
    commit(boot(2));
    assertThat(isBlocked(3, Bench.LEAF)).isTrue();

    commit(rollbackTo(blocked));

    assertThat(isBlocked(3, Bench.LEAF)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRemovalOutlastsADeletionAndAVersionWithoutAFile(boolean deletes) {
    commit(block("10.0.7.7"));
    commit(file(FILE).setCompile(Compile.newBuilder().setOverwrite(true)));
    commit(boot(2));
    int old = commit(boot(1));
    commit(edit("vm-1", "null"));
    commit(deletes ? deletion() : rollbackTo(1).setUndoesEdits(true));

    commit(rollbackTo(old));

    assertThat(ports()).containsExactly(2, 999);
  }

  @Test
  void aVersionWithoutAFileBringsNoRemovedMachineBack() {
    var attached =
        new Change.Builder()
            .put(Bench.LEAF, new Attachment(999, Attachment.UNTAGGED, Attachment.NO_MAC));
    commit(call(attached.build(false)));
    commit(file(FILE).setCompile(Compile.newBuilder().setOverwrite(true)));
    commit(edit("db", "null"));

    assertThat(conflict(rollbackTo(1))).contains("the removal of the endpoint db");
  }

  @Test
  void aRollbackLearnsNoConnectionThatAVersionSinceHasAllowed() {
    String open = FILE.replace("ports: 443", "replies: %s");
    commit(file(open.formatted("stateless")));
    commit(boot(1));
    int learning = commit(file(open.formatted("true")));
    commit(file(open.formatted("true") + "  - deny: {from: db, to: web, protocol: udp}\n"));
    commit(rollbackTo(learning));
    assertThat(Compiler.learnsOpenConnections(shop().committed())).isTrue();
    commit(file(open.formatted("true") + "  - allow: {from: db, to: web, protocol: tcp}\n"));

    commit(rollbackTo(learning));

    assertThat(Compiler.learnsOpenConnections(shop().committed())).isFalse();
    commit(boot(2));
  }

  @Test
  void anEditIsRefusedIfItsRollbackWouldBeTooLargeToRecord() {
    var leaves = IntStream.range(0, 44).mapToObj(at -> new SwitchId("leaf-" + at)).toList();
    var fabric = new Fabric.Builder().add(SPINE, 50_000, false);
    for (int at = 0; at < leaves.size(); at++) {
      fabric
          .add(leaves.get(at), 50_000, false)
          .link(new Port(leaves.get(at), 1_000), new Port(SPINE, 1 + at), false);
    }
    // From level 13 that rollback would be compressed.
    bench = new Bench(FormatLevel.NINTH_RELEASE, fabric.build(), CoreSettings.DEFAULT, 0, 0, 0);
    IntFunction<String> cloud =
        number ->
            "vm-%d: {switch: %s, port: %d, mac: \"02:00:00:00:%02x:%02x\", address: 10.%4$d.%5$d.1, groups: [web]}"
                .formatted(
                    number, leaves.get(number % 44), 1 + number / 44, number / 256, number % 256);
    String closed = "tenant: shop\nendpoints: {%s}\n".formatted(cloud.apply(0));
    commit(file(closed + "rules: [{allow: {from: web, to: web, protocol: udp, ports: 53}}]"));
    commit(file(closed).setConfirmWithinMs(3_000));
    String thousands = IntStream.range(1, 9_500).mapToObj(cloud).collect(Collectors.joining(", "));
    Call.Builder edit = edit("vm-0", "null");
    edit.getCompileBuilder().setEdit("{endpoints: {%s}}".formatted(thousands));

    assertThat(conflict(edit)).contains("its rollback could not keep this edit", "bytes to record");
    awaitRollback(3_000);
  }

  @Test
  void aMachineLeavesThoughTheTenantHasAChangeInJson() {
    commit(file(FILE));
    IntStream.rangeClosed(1, 4).forEach(number -> commit(boot(number)));
    Rule rule = dropping(1_999, "203.0.113.0/24");
    commit(putting(Bench.LEAF, rule));

    List<CallId> removals = List.of(submit(edit("vm-1", "null")), submit(edit("vm-2", "null")));
    CallId boot = submit(boot(5));
    assertThat(removals).allMatch(each -> bench.await(each).hasCommitted());
    assertThat(bench.await(boot).getRefused().getMessage()).contains("came from no network file");
    commit(edit("vm-3", "null"));

    assertThat(ports()).containsExactly(4, 999);
    assertThat(shop().committed().sliceOn(Bench.LEAF).contains(rule)).isTrue();
    assertThat(conflict(file(RISKY))).contains("came from no network file");
    commit(deleting(Bench.LEAF, rule));
    commit(file(RISKY));
    assertThat(ports()).containsExactly(4, 999);
  }

  private void putFabric(Fabric.Builder fabric) {
    var put =
        PutFabric.newBuilder()
            .setBaseRevision(bench.ledger().fabricRevision())
            .setPatch(FabricPatches.between(bench.ledger().fabric(), fabric.build()));
    Answer answer =
        bench.await(
            bench.administer(AdminRecord.newBuilder().setPutFabric(put.setPoweredOff(true))));
    assertThat(answer.hasDone()).as("%s", answer).isTrue();
  }

  @Test
  void aRollbackComesThoughASwitchThatItsFileAvoidsHasLeftTheFabric() {
    putFabric(fabricBuilder(200).add(new SwitchId("old"), 200, false));
    commit(file(FILE + "paths: {avoid: [old]}\n"));
    commit(file(RISKY).setConfirmWithinMs(3_000));
    commit(boot(1));

    putFabric(fabricBuilder(200));

    awaitRollback(3_000);
    assertThat(ports()).containsExactly(1, 999);
  }

  private void pushOutOfTheHistory(int version) {
    for (int number = 0;
        bench.ledger().archive().step(shop(), new Version(version)).isPresent();
        number++) {
      commit(block("10.0.7." + number));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1_999, 3_000})
  void theFileOutlivesTheHistoryOfARollbackToAChangeInJson(int priority) {
    start(10_000, Archive.USUAL_RETENTION.toBuilder().setHistoryBytes(4_000));
    commit(file(FILE));
    commit(boot(1));
    Rule rule = dropping(priority, "203.0.113.0/24");
    int changed =
        commit(putting(Bench.LEAF, rule).setProvenance(Provenance.newBuilder().setSource("deny")));
    commit(file(RISKY).setCompile(Compile.newBuilder().setOverwrite(true)));
    int rollback = commit(rollbackTo(changed));
    assertThat(send(boot(2)).hasCommitted()).isEqualTo(Compiler.isBlock(rule));
    commit(rollbackTo(rollback).setUndoesEdits(true));

    pushOutOfTheHistory(shop().version().value());

    assertThat(send(boot(3)).hasCommitted()).isEqualTo(Compiler.isBlock(rule));
    commit(deleting(Bench.LEAF, rule));
    commit(file(RISKY));
    assertThat(ports()).contains(1);
  }

  @Test
  void blocksAloneStopNoFileWhoseVersionHasGoneThoughItsPathsAreNoLongerTheBest() {
    start(10_000, Archive.USUAL_RETENTION.toBuilder().setHistoryBytes(1));
    commit(file(FILE + "paths: {explicit: true}\n"));
    commit(bootFar(1));
    pushOutOfTheHistory(commit(block("10.0.8.8")));
    putFabric(fabricBuilder(10_000).link(new Port(Bench.LEAF, 1_001), new Port(FAR, 1_001), false));

    commit(edit("vm-1", "null"));

    assertThat(shop().committed().edges()).containsExactly(Bench.LEAF);
  }
}
