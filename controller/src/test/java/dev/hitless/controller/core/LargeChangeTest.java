package dev.hitless.controller.core;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.UnsafeByteOperations;
import dev.hitless.controller.core.event.CallId;
import dev.hitless.controller.core.event.CoreCounters;
import dev.hitless.controller.core.event.CoreSettings;
import dev.hitless.ledger.state.ControllerId;
import dev.hitless.policy.Action;
import dev.hitless.policy.Attachment;
import dev.hitless.policy.Change;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.Match;
import dev.hitless.policy.Policy;
import dev.hitless.policy.Prefix;
import dev.hitless.policy.Rule;
import dev.hitless.policy.Slice;
import dev.hitless.policy.SwitchId;
import dev.hitless.policy.TenantId;
import dev.hitless.protocol.FabricSpecs;
import dev.hitless.protocol.PackedChanges;
import dev.hitless.protocol.PolicyReader;
import dev.hitless.protocol.SliceWrites;
import dev.hitless.wire.api.Items;
import dev.hitless.wire.api.RuleSpec;
import dev.hitless.wire.ledger.AdminRecord;
import dev.hitless.wire.ledger.PackedEdit;
import dev.hitless.wire.ledger.Provenance;
import dev.hitless.wire.ledger.PutFabric;
import dev.hitless.wire.ledger.Refusal;
import dev.hitless.wire.peer.Answer;
import dev.hitless.wire.peer.Call;
import dev.hitless.wire.peer.Stage;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What is too long for the deciding thread goes to workers, which these tests hold up. */
class LargeChangeTest {
  private static final SwitchId LEAF = Bench.LEAF;
  private static final SwitchId OTHER = new SwitchId("other");
  private static final TenantId ACME = new TenantId("acme");
  private static final Attachment HOST = new Attachment(1, 10, Attachment.NO_MAC);
  private static final Rule DELIVER = new Rule(5, Match.ALL, new Action.Output(1, 10, -1));
  private static final int LARGE = 70_000;

  private final Bench bench = new Bench(fabric(false, 100));
  private int requests;

  private static Fabric fabric(boolean leafDraining, int otherCapacity) {
    return new Fabric.Builder()
        .add(LEAF, 100_000, leafDraining)
        .add(OTHER, otherCapacity, false)
        .build();
  }

  private static Change.Builder drops(SwitchId on, int count) {
    var change = new Change.Builder();
    for (int host = 0; host < count; host++) {
      var match = new Match(-1, Prefix.ANY, new Prefix(host, 32), -1, -1, -1, -1);
      change.put(on, new Rule(5, match, Action.DROP));
    }
    return change;
  }

  private Call.Builder call(TenantId tenant, Change.Builder change) {
    return Bench.commitOf(tenant, "r" + ++requests, change.build(false), Stage.IN_FORCE);
  }

  /** Builds no rules, since there are millions. */
  private Call.Builder packedDrops(int firstHost, int count) {
    Call.Builder call = call(ACME, drops(OTHER, 1));
    PackedEdit.Builder edit = call.getChangeBuilder().getEditsBuilder(0);
    byte[] rule = edit.getPut().toByteArray();
    var rules = ByteBuffer.allocate(count * Slice.ENTRY_BYTES);
    for (int each = 0; each < count; each++) {
      rules.put(rule).putInt(each * Slice.ENTRY_BYTES + Integer.BYTES, firstHost + each);
    }
    edit.setPut(UnsafeByteOperations.unsafeWrap(rules.array()));
    return call;
  }

  private CallId submit(Call.Builder call) {
    return bench.call(new ControllerId("c1"), call);
  }

  private CallId submitAndHold(Call.Builder call) {
    bench.holdsJobs = true;
    CallId id = submit(call);
    bench.runUntil(() -> !bench.heldJobs.isEmpty());
    return id;
  }

  private void finishOneJob() {
    bench.heldJobs.remove().run();
    bench.run(10);
  }

  private Answer releaseAndAwait(CallId id) {
    bench.holdsJobs = false;
    finishOneJob();
    return bench.await(id);
  }

  private void putFabric(Fabric fabric) {
    var put = PutFabric.newBuilder().setFabric(FabricSpecs.write(fabric));
    assertThat(bench.await(bench.administer(AdminRecord.newBuilder().setPutFabric(put))).hasDone())
        .isTrue();
  }

  @Test
  void smallCommitsNeedNoWorkerAndGoOnBesideALargeOne() {
    CallId large = submitAndHold(call(ACME, drops(LEAF, LARGE)));
    for (int each = 0; each < 12; each++) {
      Answer small = bench.await(submit(call(new TenantId("t" + each), drops(LEAF, 3))));
      assertThat(small.hasCommitted()).isTrue();
    }
    assertThat(bench.total(CoreCounters.Name.JOBS_RUN)).isEqualTo(1);
    assertThat(releaseAndAwait(large).hasCommitted()).isTrue();
  }

  @Test
  void itsOwnTenantsLaterCommitsWaitForIt() {
    CallId large = submitAndHold(call(ACME, drops(LEAF, LARGE)));
    CallId small = submit(call(ACME, drops(OTHER, 1)));
    bench.run(500);
    assertThat(releaseAndAwait(large).getCommitted().getVersion()).isEqualTo(1);
    assertThat(bench.await(small).getCommitted().getVersion()).isEqualTo(2);
  }

  @Test
  void whatCannotFitIsRefusedWithoutBeingExamined() {
    Change.Builder ambiguous = drops(OTHER, LARGE).put(OTHER, HOST).put(OTHER, DELIVER);
    for (Call.Kind kind : new Call.Kind[] {Call.Kind.COMMIT, Call.Kind.VALIDATE}) {
      Answer answer = bench.await(submit(call(ACME, ambiguous).setKind(kind)));
      assertThat(answer.getRefused().getReason()).isEqualTo(Refusal.Reason.TABLE_FULL);
    }
    assertThat(bench.total(CoreCounters.Name.JOBS_RUN)).isEqualTo(2);
  }

  @Test
  void aSliceThatCouldNeverBeSentWholeIsRefused() {
    putFabric(fabric(false, Integer.MAX_VALUE));
    int third = SliceWrites.MAX_ENTRIES / 3;
    for (int step = 0; step < 3; step++) {
      assertThat(bench.await(submit(packedDrops(step * third, third))).hasCommitted()).isTrue();
    }

    Refusal refusal = bench.await(submit(packedDrops(3 * third, 1))).getRefused();
    assertThat(refusal.getReason()).isEqualTo(Refusal.Reason.TABLE_FULL);
    assertThat(refusal.getMessage()).contains("2700001", "other", "Split the tenant");
  }

  @Test
  void soIsOneWithFewerEntriesThatAreLarger() {
    putFabric(fabric(false, Integer.MAX_VALUE));
    int part = SliceWrites.MAX_ENTRIES / 3 - 1_000;
    for (int first = 0; first < 3 * part; first += part) {
      bench.await(submit(packedDrops(first, part)));
    }
    var put = Items.newBuilder();
    for (int host = 0; host < 2_000; host++) {
      RuleSpec.Builder rule = put.addRulesBuilder().setSwitch("other").setPriority(1);
      rule.getMatchBuilder().setIpDst("fd00::" + host);
      rule.getActionBuilder().setDrop(true);
    }
    Change wide = PolicyReader.read(put.build(), Items.getDefaultInstance(), false);

    Answer answer = bench.await(submit(Bench.commitOf(ACME, "wide", wide, Stage.COMMITTED)));

    assertThat(answer.getRefused().getMessage()).contains("2699000", "Split the tenant");
  }

  @Test
  void aTenantThatOutgrewARecordIsDeletedAndBroughtBack() {
    putFabric(fabric(false, Integer.MAX_VALUE));
    int part = PackedChanges.MAX_BYTES / Slice.ENTRY_BYTES / 3 + 1;
    for (int first = 0; first < 3 * part; first += part) {
      bench.await(submit(packedDrops(first, part)));
    }
    Policy whole = bench.ledger().tenantOrUnborn(ACME).committed();

    for (int version : List.of(0, whole.version().value())) {
      Call.Builder back = Bench.commitOf(ACME, "to " + version, Change.NOTHING, Stage.COLLECTED);
      back.setRollbackTo(version).getProvenanceBuilder().setDeletes(version == 0);
      Answer answer = bench.await(submit(back.setTimeoutMs(60_000)));

      assertThat(answer.hasCommitted()).as(answer::toString).isTrue();
      assertThat(bench.records).allMatch(record -> record.getSerializedSize() <= 64 << 20);
      Policy now = bench.ledger().tenantOrUnborn(ACME).committed();
      assertThat(now.switchesThatDifferFrom(version == 0 ? Policy.NONE : whole)).isEmpty();
    }
  }

  @Test
  void whatWasFoundValidBeforeItsSwitchWasDrainedIsExaminedAgain() {
    var host = new Attachment(3, 120, Attachment.NO_MAC);
    CallId large = submitAndHold(call(ACME, drops(LEAF, LARGE).put(LEAF, host)));
    finishOneJob();
    putFabric(fabric(true, 100));
    assertThat(releaseAndAwait(large).getRefused().getMessage()).contains("draining");
  }

  @Test
  void anEditElsewhereInTheFabricWastesNoWork() {
    CallId large = submitAndHold(call(ACME, drops(LEAF, LARGE)));
    putFabric(fabric(false, 200));
    finishOneJob();
    putFabric(fabric(false, 300));
    assertThat(releaseAndAwait(large).hasCommitted()).isTrue();
    assertThat(bench.total(CoreCounters.Name.JOBS_RUN)).isEqualTo(2);
  }

  @Test
  void aDryRunThatWasOvertakenIsJudgedAgainstTheNewVersion() {
    CallId dry = submitAndHold(call(ACME, drops(LEAF, 10)).setKind(Call.Kind.VALIDATE));
    Change.Builder deliverAll = new Change.Builder().put(LEAF, HOST).put(LEAF, DELIVER);
    assertThat(bench.await(submit(call(ACME, deliverAll))).hasCommitted()).isTrue();
    assertThat(releaseAndAwait(dry).getRefused().getMessage()).contains("ambiguous");
  }

  @Test
  void aDryRunIsCountedOnceHoweverOftenItIsForwarded() {
    CallId dry = submitAndHold(call(ACME, drops(LEAF, 10)).setKind(Call.Kind.VALIDATE));
    bench.run(3_000);
    assertThat(releaseAndAwait(dry).hasPreview()).isTrue();
    assertThat(bench.total(CoreCounters.Name.DRY_RUNS)).isEqualTo(1);
  }

  @Test
  void nothingIsBegunAfterItsDeadline() {
    CallId dry = submitAndHold(call(ACME, drops(LEAF, 10)).setKind(Call.Kind.VALIDATE));
    CallId large = submit(call(ACME, drops(LEAF, LARGE)));
    assertThat(bench.await(dry).hasUndecided()).isTrue();
    assertThat(bench.await(large).hasCommitted()).isFalse();
    finishOneJob();
    assertThat(bench.heldJobs).isEmpty();
    assertThat(bench.total(CoreCounters.Name.JOBS_DROPPED)).isEqualTo(2);
  }

  @Test
  void onlyAFewOfATokensDryRunsHaveADraftAtATime() {
    var runs = new ArrayList<CallId>();
    for (int each = 0; each < 100; each++) {
      runs.add(submit(call(ACME, drops(LEAF, 10)).setKind(Call.Kind.VALIDATE)));
    }
    bench.runUntil(() -> runs.stream().anyMatch(bench::isAnswered));

    assertThat(bench.total(CoreCounters.Name.JOBS_RUN)).isLessThan(10);
    assertThat(runs.stream().map(bench::await)).allMatch(Answer::hasPreview);
  }

  @Test
  void theDraftsOfSmallCommitsThatWaitCountTowardsTheirTenantsShare() {
    assertThat(bench.await(submit(call(ACME, drops(LEAF, LARGE)))).hasCommitted()).isTrue();
    bench.disconnect(OTHER);
    var waiting = new ArrayList<CallId>();
    for (int each = 0; each < 100; each++) {
      Change.Builder change = drops(OTHER, 1).put(LEAF, new Rule(9 + each, Match.ALL, Action.DROP));
      waiting.add(submit(call(ACME, change).setTimeoutMs(600_000)));
    }
    bench.run(2_000);

    long held = waiting.stream().filter(id -> !bench.isAnswered(id)).count();
    assertThat(held * LARGE * Slice.ENTRY_BYTES).isBetween(32L << 20, 64L << 20);
    assertThat(waiting.stream().filter(bench::isAnswered).map(bench::await))
        .allMatch(answer -> answer.getUndecided().getRetryAfterMs() > 0);
    bench.connect(OTHER);
    assertThat(bench.await(waiting.getFirst()).hasCommitted()).isTrue();
  }

  @Test
  void theSourcesOfRollbacksThatWaitCountTowardsTheirTenantsShare() {
    var megabyte = Provenance.newBuilder().setSource("#".repeat(1 << 20));
    bench.await(submit(call(ACME, drops(OTHER, 1)).setProvenance(megabyte)));
    bench.await(submit(call(ACME, drops(OTHER, 2))));
    bench.disconnect(OTHER);
    var waiting = new ArrayList<CallId>();
    for (int each = 0; each < 100; each++) {
      waiting.add(submit(rollback(ACME).setTimeoutMs(600_000)));
    }
    bench.run(2_000);

    assertThat(waiting.stream().filter(id -> !bench.isAnswered(id)).count()).isBetween(16L, 64L);
  }

  @Test
  void theDraftsOfManyTenantsRollbacksCountBeforeTheyAreExamined() {
    var usual = CoreSettings.DEFAULT;
    var small =
        new Bench(
            fabric(false, 100),
            new CoreSettings(
                usual.shardCount(),
                usual.silenceMs(),
                usual.graceMs(),
                usual.repairEntriesPerSecond(),
                usual.refillEntriesPerSecond(),
                60,
                usual.fewEdges(),
                usual.window(),
                usual.retention(),
                usual.restoreMargin(),
                0),
            0);
    var at = new ControllerId("c1");
    var tenants = IntStream.range(0, 16).mapToObj(each -> new TenantId("t" + each)).toList();
    for (TenantId tenant : tenants) {
      Change nothing = new Change.Builder().build(true);
      small.await(small.call(at, call(tenant, drops(LEAF, 5_000))));
      small.await(small.call(at, Bench.commitOf(tenant, "empty", nothing, Stage.COLLECTED)));
    }

    var calls = tenants.stream().map(tenant -> small.call(at, rollback(tenant))).toList();

    assertThat(calls.stream().map(small::await))
        .anyMatch(Answer::hasCommitted)
        .anyMatch(answer -> answer.getUndecided().getRetryAfterMs() > 0);
  }

  private Call.Builder rollback(TenantId tenant) {
    return call(tenant, new Change.Builder()).clearChange().setRollbackTo(1);
  }

  @Test
  void aRollbackIsRewoundOnAWorker() {
    bench.await(submit(call(ACME, drops(LEAF, 1))));
    bench.await(submit(call(ACME, drops(LEAF, 2))));
    CallId rollback =
        submitAndHold(call(ACME, new Change.Builder()).clearChange().setRollbackTo(1));
    assertThat(releaseAndAwait(rollback).getCommitted().getVersion()).isEqualTo(3);
    assertThat(bench.ledger().tenantOrUnborn(ACME).committed().ruleCount()).isEqualTo(1);
  }
}
