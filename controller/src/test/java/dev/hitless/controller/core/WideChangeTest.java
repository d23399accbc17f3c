package dev.hitless.controller.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.controller.core.event.CoreSettings;
import dev.hitless.policy.Change;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.SwitchId;
import dev.hitless.policy.TenantId;
import dev.hitless.protocol.FormatLevel;
import dev.hitless.protocol.PolicyReader;
import dev.hitless.wire.api.Items;
import dev.hitless.wire.api.RuleSpec;
import dev.hitless.wire.ledger.LedgerRecord;
import dev.hitless.wire.ledger.Refusal;
import dev.hitless.wire.peer.Answer;
import dev.hitless.wire.peer.Call;
import dev.hitless.wire.peer.Stage;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Changes whose entries are few enough, and take many bytes or make many flow entries. */
class WideChangeTest {
  private static final TenantId ACME = new TenantId("acme");
  private static final List<SwitchId> LEAVES =
      IntStream.range(0, 11).mapToObj(number -> new SwitchId("leaf-" + number)).toList();

  private Bench bench = new Bench(fabric(), CoreSettings.DEFAULT, 0);
  private int requests;

  @Test
  void aDeletionThatNoRecordCouldHoldIsRefusedBelowLevel13() {
    bench = new Bench(FormatLevel.NINTH_RELEASE, fabric(), CoreSettings.DEFAULT, 0);
    LEAVES.subList(0, 4).forEach(id -> commit(putting(id, ipv6Rules(80_000))));

    Answer answer = ask(putting(LEAVES.getFirst(), List.of()).clearChange().setRollbackTo(0));

    assertThat(bench.records.stream().map(LedgerRecord::getSerializedSize))
        .allMatch(bytes -> bytes <= 64 << 20);
    assertThat(answer.getRefused().getReason()).isEqualTo(Refusal.Reason.INVALID);
    assertThat(answer.getRefused().getMessage()).contains("bytes", "Split it");
  }

  @Test
  void anUnconfirmedDeletionIsRolledBackHoweverManyFlowEntriesThatMakes() {
    LEAVES.forEach(id -> commit(putting(id, ranges())));
    Call.Builder deletion = putting(LEAVES.getFirst(), List.of()).clearChange().setRollbackTo(0);

    commit(deletion.setConfirmWithinMs(100));
    bench.run(1_000);

    assertThat(bench.alarms).isEmpty();
    assertThat(bench.ledger().tenantOrUnborn(ACME).committed().ruleCount()).isEqualTo(11 * 120);
  }

  @Test
  void anAutomaticRollbackMayUndoAChangeThatOnlyTheReleaseBeforeTook() {
    LEAVES.subList(0, 4).forEach(id -> commit(putting(id, ipv6Rules(70_000))));
    Call.Builder rollback = putting(LEAVES.getFirst(), List.of()).clearChange().setRollbackTo(0);

    commit(rollback.setRequestId("unconfirmed-4-1"));
  }

  /** They make 96,600 flow entries, most of which are shared. */
  private static List<RuleSpec.Builder> ranges() {
    var rules = new ArrayList<RuleSpec.Builder>();
    for (int n = 0; n < 120; n++) {
      var rule = RuleSpec.newBuilder().setPriority(1);
      rule.getActionBuilder().setDrop(true);
      rule.getMatchBuilder().setIpProto(6).getSrcPortRangeBuilder().setFirst(1).setLast(65_534);
      rule.getMatchBuilder().getDstPortRangeBuilder().setFirst(1 + n % 10).setLast(65_523 + n / 10);
      rules.add(rule);
    }
    return rules;
  }

  /** Each takes 216 bytes. */
  private static List<RuleSpec.Builder> ipv6Rules(int count) {
    var rules = new ArrayList<RuleSpec.Builder>();
    for (int n = 0; n < count; n++) {
      var rule = RuleSpec.newBuilder().setPriority(1 + n / 100);
      rule.getActionBuilder().setNextStage(2);
      rule.getMatchBuilder()
          .setStage(1)
          .setSrcGroup(1)
          .setDstGroup(2)
          .setIpProto(6)
          .setIpDst("fd00::%x:%x".formatted(n >> 16, n & 0xffff))
          .getDstPortRangeBuilder()
          .setFirst(1024)
          .setLast(2047);
      rules.add(rule);
    }
    return rules;
  }

  private static Fabric fabric() {
    var fabric = new Fabric.Builder();
    LEAVES.forEach(id -> fabric.add(id, 100_000, false));
    return fabric.build();
  }

  private Call.Builder putting(SwitchId on, List<RuleSpec.Builder> rules) {
    var put = Items.newBuilder();
    rules.forEach(rule -> put.addRules(rule.setSwitch(on.value())));
    Change change = PolicyReader.read(put.build(), Items.getDefaultInstance(), false);
    return Bench.commitOf(ACME, "r" + ++requests, change, Stage.COMMITTED);
  }

  private Answer ask(Call.Builder call) {
    return bench.await(bench.call(bench.controllers.firstKey(), call));
  }

  private void commit(Call.Builder call) {
    Answer answer = ask(call);
    assertThat(answer.hasCommitted()).as("%s", answer).isTrue();
  }
}
