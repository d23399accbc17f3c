package dev.hitless.controller.core;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Named.named;

import dev.hitless.controller.core.event.CallId;
import dev.hitless.ledger.state.Archive;
import dev.hitless.network.apply.CopyMark;
import dev.hitless.network.compile.Compiler;
import dev.hitless.network.source.NetworkReader;
import dev.hitless.policy.Action;
import dev.hitless.policy.Change;
import dev.hitless.policy.InterfaceIds;
import dev.hitless.policy.Match;
import dev.hitless.policy.Policy;
import dev.hitless.policy.Rule;
import dev.hitless.policy.Version;
import dev.hitless.wire.ledger.LedgerRecord;
import dev.hitless.wire.ledger.Provenance;
import dev.hitless.wire.ledger.Retention;
import dev.hitless.wire.ledger.Step;
import dev.hitless.wire.peer.Answer;
import dev.hitless.wire.peer.Call;
import dev.hitless.wire.peer.Compile;
import dev.hitless.wire.peer.Stage;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Edits of machines, where they meet the other commits of their tenant. */
class MachinesTest extends Shop {
  private void assertHasTheRulesOfItsFile(int version) {
    Policy policy = bench.ledger().archive().policyAt(shop(), new Version(version)).orElseThrow();
    Change compiled =
        Compiler.compile(NetworkReader.read("stored", sourceOf(version)), FABRIC, policy);
    assertThat(policy.differenceMadeBy(compiled).edits()).as("version " + version).isEmpty();
  }

  private static String withMachines(String file, int count) {
    return file.replace(
        "rules:",
        IntStream.range(101, 101 + count)
                .mapToObj(number -> "  old-%d: %s\n".formatted(number, machine(number)))
                .collect(Collectors.joining())
            + "rules:");
  }

  private List<List<Step>> waves() {
    return bench.records.stream()
        .map(LedgerRecord::getTenant)
        .map(each -> each.getBegin().getStepsList())
        .filter(steps -> !steps.isEmpty())
        .toList();
  }

  @Test
  void editsThatQueueShareAWaveAndEachMakesAVersionOfItsOwn() {
    commit(file(withMachines(FILE, 100)));
    List<CallId> calls =
        IntStream.rangeClosed(1, 20).mapToObj(number -> submit(boot(number))).toList();

    assertThat(calls.stream().map(call -> bench.await(call).getCommitted().getVersion()))
        .containsExactlyInAnyOrderElementsOf(IntStream.rangeClosed(2, 21).boxed().toList());
    assertThat(waves()).hasSizeLessThanOrEqualTo(3);
    assertThat(ports()).hasSize(121);
    IntStream.rangeClosed(1, 21).forEach(this::assertHasTheRulesOfItsFile);
    assertThat(waves().getLast())
        .as("steps that hold only splices")
        .anyMatch(step -> step.getProvenance().getSource().isEmpty());
  }

  /** Five boots, of which the last three come while the wave of the first is open. */
  private List<CallId> bootsBehindAnOpenWave() {
    commit(file(FILE));
    bench.slowDownWrites(Bench.LEAF, 200);
    var calls = new ArrayList<>(List.of(submit(boot(1)), submit(boot(2))));
    bench.runUntil(() -> shop().open().isPresent());
    calls.addAll(List.of(submit(boot(3)), submit(boot(4))));
    bench.run(20);
    calls.add(submit(boot(5)));
    bench.run(20);
    return calls;
  }

  @Test
  void editsAreCompiledWhileTheWaveBeforeThemIsOpen() {
    List<CallId> calls = bootsBehindAnOpenWave();
    assertThat(shop().version().value()).isEqualTo(1);

    bench.holdsJobs = true;

    calls.forEach(call -> assertThat(bench.await(call).hasCommitted()).isTrue());
    assertThat(ports()).containsExactly(1, 2, 3, 4, 5, 999);
    IntStream.rangeClosed(2, 6).forEach(this::assertHasTheRulesOfItsFile);
  }

  @Test
  void whatWasCompiledOnTopOfAnAbortedWaveIsCompiledAgain() {
    List<CallId> calls = bootsBehindAnOpenWave();

    send(
        Call.newBuilder()
            .setKind(Call.Kind.CANCEL)
            .setTenant("shop")
            .setRequestId("r2")
            .setTimeoutMs(5_000));

    calls.stream().skip(1).forEach(call -> assertThat(bench.await(call).hasCommitted()).isTrue());
    assertThat(ports()).containsExactly(2, 3, 4, 5, 999);
    assertThat(source()).doesNotContain("vm-1");
    assertHasTheRulesOfItsFile(shop().version().value());
  }

  @Test
  void anEditWaitsBehindAHeldOneOnlyIfTheirOrderMatters() {
    commit(file(FILE));
    bench.disconnect(Bench.LEAF);
    CallId held = submit(boot(1).setTimeoutMs(60_000));
    bench.run(2_000);

    CallId other = submit(edit("vm-2", "null").setTimeoutMs(60_000).setWait(Stage.COMMITTED));
    CallId same = submit(edit("vm-1", "null").setTimeoutMs(60_000).setWait(Stage.COMMITTED));
    bench.run(2_000);

    assertThat(List.of(held, other, same)).filteredOn(bench::isAnswered).containsExactly(other);
    bench.connect(Bench.LEAF);
    bench.await(same);
    assertThat(ports()).containsExactly(999);
  }

  @Test
  void anInvalidEditFailsAloneAndSoDoesOneAtAnotherTenantsPort() {
    commit(file(FILE));
    commit(file(FILE.replace("shop", "bank").replace("999", "4")).setTenant("bank"));
    List<Call.Builder> edits =
        List.of(
            boot(1),
            edit("twin", machine(1).replace("port: 1", "port: 2")),
            boot(3),
            boot(4),
            boot(5));

    List<Answer> answers =
        edits.stream().map(this::submit).toList().stream().map(bench::await).toList();

    assertThat(answers).map(Answer::hasCommitted).containsExactly(true, false, true, false, true);
    assertThat(answers.get(1).getRefused().getMessage()).contains("twin has the address of vm-1");
    assertThat(ports()).containsExactly(1, 3, 5, 999);
    assertThat(source()).doesNotContain("twin", "vm-4");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 6, 8, 12})
  void noEditIsLostOrMadeTwiceWhenTheOwnerDies(int afterMs) {
    commit(file(withMachines(FILE, 100)));
    bench.slowDownWrites(Bench.LEAF, 3);
    List<Call.Builder> edits =
        IntStream.rangeClosed(1, 10)
            .mapToObj(this::boot)
            .map(each -> each.setTimeoutMs(60_000))
            .toList();
    List<CallId> calls = edits.stream().map(this::submit).toList();
    bench.run(afterMs);
    bench.kill(owner());

    List<Integer> versions =
        calls.stream().map(call -> bench.await(call).getCommitted().getVersion()).toList();
    commit(edit("vm-1", "null"));

    assertThat(edits).map(this::commit).isEqualTo(versions).doesNotHaveDuplicates();
    assertThat(shop().version().value()).isEqualTo(12);
    assertThat(ports()).hasSize(110).doesNotContain(1);
    assertHasTheRulesOfItsFile(12);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBootConfirmsNothingAndOutlastsTheRollback(boolean restarts) {
    commit(file(FILE));
    commit(boot(1));
    commit(file(RISKY).setConfirmWithinMs(20_000));
    long endMs = bench.nowMs() + 20_000;

    commit(boot(2).setBaseVersion(3));
    bench.run(5_000);
    commit(edit("vm-1", "null"));
    if (restarts) {
      bench.restartAll(0);
      bench.run(5_000);
    }
    commit(boot(3));
    assertThat(shop().rollback().orElseThrow().unconfirmed()).isEqualTo(new Version(3));

    bench.runUntil(() -> bench.rollbacks.size() == 1);
    assertThat(bench.nowMs()).isBetween(endMs - 100, endMs + 2_000);
    assertThat(source()).contains("443").doesNotContain("ports: 22");
    assertThat(ports()).containsExactly(2, 3, 999);
    assertHasTheRulesOfItsFile(7);
  }

  @Test
  void theRollbackComesInTimeAmongConstantBoots() {
    commit(file(FILE));
    commit(file(RISKY).setConfirmWithinMs(300));
    bench.slowDownWrites(Bench.LEAF, 15);
    var calls = new ArrayList<CallId>();
    for (int number = 1; number <= 60; number++) {
      calls.add(submit(boot(number)));
      bench.run(10);
    }

    assertThat(bench.rollbacks).hasSize(1);
    assertThat(calls).allMatch(call -> bench.await(call).hasCommitted());
    assertThat(ports()).hasSize(61);
    assertThat(source()).contains("443");
  }

  @Test
  void aVersionIsConfirmedByItsNumberThoughBootsHaveFollowed() {
    commit(file(FILE));
    int risky = commit(file(RISKY).setConfirmWithinMs(3_000));
    commit(boot(1));

    conflict(call(Change.NOTHING).setBaseVersion(risky - 1));
    commit(call(Change.NOTHING).setBaseVersion(risky));
    bench.run(5_000);

    assertThat(bench.rollbacks).isEmpty();
  }

  @Test
  void aBootLetsNoOtherChangeIntoTheWindow() {
    commit(file(FILE));
    commit(file(RISKY).setConfirmWithinMs(3_000));
    CallId waiting = submit(block("10.0.7.7"));

    commit(boot(1));

    assertThat(bench.isAnswered(waiting)).isFalse();
    assertThat(bench.await(waiting).getCommitted().getVersion()).isEqualTo(5);
    assertThat(bench.rollbacks).hasSize(1);
  }

  @Test
  void aBootThatTheRollbackCouldNotKeepIsRefused() {
    commit(file(FILE));
    commit(file(FILE.replace("10.0.9.9", "10.0.9.8")).setConfirmWithinMs(3_000));

    assertThat(conflict(edit("vm-1", machine(1).replace("10.0.1.1", "10.0.9.9"))))
        .contains("version 2 awaits confirmation", "vm-1 has the address of db");
    bench.runUntil(() -> bench.rollbacks.size() == 1);
  }

  @Test
  void anEditWithAWindowOfItsOwnIsUndoneAndLaterOnesAreNot() {
    commit(file(FILE));
    commit(boot(1).setConfirmWithinMs(3_000));
    commit(boot(2));

    bench.runUntil(() -> bench.rollbacks.size() == 1);

    assertThat(ports()).containsExactly(2, 999);
  }

  @Test
  void aRollbackKeepsTheMachinesUnlessItIsToOverwrite() {
    commit(file(FILE));
    int good = commit(boot(1));
    commit(file(RISKY));
    commit(boot(2));
    commit(edit("vm-1", "null"));

    assertHasTheRulesOfItsFile(commit(rollbackTo(good)));
    assertThat(source()).contains("443");
    assertThat(ports()).containsExactly(2, 999);

    commit(rollbackTo(good).setUndoesEdits(true));
    assertThat(ports()).containsExactly(1, 999);
    assertHasTheRulesOfItsFile(commit(boot(3)));
  }

  @Test
  void aStaleFileUndoesNoEdit() {
    commit(file(FILE));
    commit(boot(1));

    commit(file(RISKY));
    assertThat(ports()).containsExactly(1, 999);
    assertThat(conflict(file(FILE.replace("rules:", "  vm-1: " + machine(7) + "\nrules:"))))
        .contains("a change of the endpoint vm-1");

    String copy = source();
    commit(edit("vm-1", "null"));
    assertThat(conflict(file(copy))).contains("the removal of the endpoint vm-1");
    commit(edit("db", "null"));
    assertThat(conflict(file(FILE))).contains("the removal of the endpoint db");
  }

  @Test
  void aBaseRemovesMachinesOnlyWithAFileThatWasReadWithThem() {
    commit(file(FILE));
    commit(boot(1));
    int base = commit(boot(2));

    base = commit(file(RISKY).setBaseVersion(base));
    assertThat(ports()).containsExactly(1, 2, 999);

    commit(file(source().replaceAll(".*vm-1:.*\n", "")).setBaseVersion(base));
    assertThat(ports()).containsExactly(2, 999);
  }

  @Test
  void anEditThatSaysWhatTheUnconfirmedFileSaysOutlastsItsRollback() {
    commit(file(withMachines(FILE, 1)));
    commit(
        file(FILE.replace("rules:", "  vm-1: " + machine(1) + "\nrules:"))
            .setConfirmWithinMs(3_000));
    commit(edit("old-101", "null"));
    commit(boot(1));

    bench.runUntil(() -> bench.rollbacks.size() == 1);

    assertThat(ports()).containsExactly(1, 999);
  }

  @Test
  void aRemovalOutlastsARollbackThoughAFileCameBetween() {
    commit(file(withMachines(FILE, 1)));
    commit(edit("old-101", "null"));
    commit(file(RISKY));

    commit(rollbackTo(1));

    assertThat(ports()).containsExactly(999);
  }

  @Test
  void aBootKeepsTheBlocksAndUndoesNoOtherChange() {
    commit(file(withMachines(FILE, 100)));
    commit(block("10.0.1.0/24"));

    commit(boot(1));
    assertThat(shop().committed().sliceOn(Bench.LEAF).rules()).anyMatch(Compiler::isBlock);

    commit(
        call(
            new Change.Builder()
                .put(Bench.LEAF, new Rule(1_999, Match.ALL, Action.DROP))
                .build(false)));
    assertThat(conflict(boot(2))).contains("came from no network file");
  }

  @Test
  void theFileOutlivesItsHistory() {
    startWith(Archive.USUAL_RETENTION.toBuilder().setHistoryBytes(1));
    commit(file(withMachines(FILE, 100)));
    IntStream.rangeClosed(1, 10).forEach(number -> commit(boot(number)));
    IntStream.rangeClosed(1, 5).forEach(number -> commit(block("10.0.7." + number)));
    assertThat(bench.ledger().archive().step(shop(), new Version(11))).isEmpty();
    bench.restartAll(0);
    bench.run(5_000);

    commit(boot(11));

    assertThat(ports()).hasSize(112);
    assertThat(shop().committed().sliceOn(Bench.LEAF).rules())
        .filteredOn(rule -> rule.priority() == 3_000)
        .hasSize(5);
  }

  @Test
  void bootsDoNotPushTheWayBackOutOfTheHistory() {
    startWith(Archive.USUAL_RETENTION.toBuilder().setHistoryBytes(1));
    commit(file(FILE));
    commit(file(RISKY).setConfirmWithinMs(20_000));
    IntStream.rangeClosed(1, 5).forEach(number -> commit(boot(number)));
    bench.restartAll(0);

    bench.runUntil(() -> bench.rollbacks.size() == 1);

    assertThat(ports()).hasSize(6);
    assertThat(source()).contains("443");
  }

  @Test
  void aDeletedTenantIsNotBroughtBackByALateBoot() {
    commit(file(FILE));
    commit(boot(1));
    commit(rollbackTo(0).setProvenance(Provenance.newBuilder().setRollbackTo(0).setDeletes(true)));

    assertThat(send(boot(2)).getRefused().getMessage()).contains("has no network file to edit");
    assertThat(shop().isDeleted()).isTrue();
  }

  @Test
  void aFileMayKeepAMachineOutsideItsSubnetsAndBringNone() {
    String subnets = "subnets: {main: {prefix: 10.0.1.0/24, dhcp: true}}\n";
    assertThat(send(file(FILE + subnets)).getRefused().getMessage())
        .contains("shop.yaml:5", "db, 10.0.9.9, is in none of the subnets");
    commit(file(FILE));

    commit(file(FILE + subnets));

    assertThat(send(file(FILE.replace("10.0.9.9", "10.0.9.8") + subnets)).getRefused().getMessage())
        .contains("10.0.9.8, is in none of the subnets");
  }

  private static String on(String id, int number) {
    return machine(number).replaceFirst("port: \\d+", "interface: " + id);
  }

  private Call.Builder inBank(Call.Builder call) {
    return call.setTenant("bank");
  }

  /** "Aa" and "BB" have one hash. */
  @Test
  void anInterfaceGetsAPortThatNoOtherTenantHasAndKeepsIt() {
    commit(file(FILE));
    commit(inBank(file(FILE.replace("shop", "bank").replace("999", "998"))));
    commit(inBank(edit("vm", on("Aa", 1))));
    int second = InterfaceIds.portsOf("BB").get(1);

    assertThat(send(edit("vm", on("BB", 1)).setKind(Call.Kind.VALIDATE)).hasPreview()).isTrue();
    commit(edit("vm", on("BB", 1)));
    assertThat(ports()).containsExactly(999, second);

    commit(inBank(edit("vm", "null")).setWait(Stage.COLLECTED).setTimeoutMs(60_000));
    commit(file(RISKY));
    assertThat(ports()).containsExactly(999, second);
    assertThat(conflict(inBank(edit("thief", on("BB", 2)))))
        .contains("interface BB", "belongs to tenant shop");
  }

  @Test
  void aPortIsNotGivenToAnotherInterfaceWhileOldPacketsMayGoThere() {
    commit(file(FILE));
    commit(edit("old", on("Aa", 1)));
    commit(edit("old", "null"));

    commit(edit("new", on("BB", 1)));

    assertThat(ports()).containsExactly(999, InterfaceIds.portsOf("BB").get(1));
  }

  private void startWith(Retention.Builder retention) {
    bench = new Bench(FABRIC, RetentionTest.settingsWith(retention));
  }

  private String copy() {
    return CopyMark.addTo(source(), source(), requests);
  }

  static Stream<Named<UnaryOperator<String>>> rewritings() {
    return Stream.of(
        named("an anchor", copy -> copy.replace("ports: 443", "ports: &https 443")),
        named("no comments on its items", copy -> copy.replace("  # added by an edit", "")),
        named("no comments", copy -> copy.replaceAll("#.*", "")),
        named("both", copy -> copy.replace("443", "&https 443").replaceAll("#.*", "")),
        named("broken lines", copy -> copy.replace(", address", ",  # Ours.\n    address")));
  }

  @ParameterizedTest
  @MethodSource("rewritings")
  void machinesStayTheEditsHoweverACopyIsRewritten(UnaryOperator<String> rewrite) {
    commit(file(FILE));
    commit(boot(1));
    commit(boot(2));

    commit(file(rewrite.apply(copy())));
    commit(file(RISKY));

    assertThat(ports()).containsExactly(1, 2, 999);
  }

  @Test
  void aRemovalStaysTheEditsThoughAFileHasAgreedWithIt() {
    commit(file(withMachines(FILE, 1)));
    commit(edit("old-101", "null"));
    commit(file(RISKY));

    assertThat(conflict(file(withMachines(FILE, 1)))).contains("removal of the endpoint old-101");

    commit(file(withMachines(copy(), 1)));
    assertThat(ports()).containsExactly(101, 999);
  }

  private Call.Builder editOf(String items) {
    return call(Change.NOTHING).setCompile(Compile.newBuilder().setEdit(items));
  }

  @Test
  void noWordsInAFileOfRulesPassForAKnowledgeOfTheMachines() {
    commit(file(FILE));
    int base = commit(boot(1));

    commit(file("# Each machine is added by an edit\n" + FILE).setBaseVersion(base));
    assertThat(ports()).containsExactly(1, 999);

    base = commit(editOf("{rules: {shut: {deny: {from: any, to: db}}}}"));
    String rule = source().lines().filter(line -> line.contains("shut")).findAny().orElseThrow();
    commit(file(FILE + rule).setBaseVersion(base));
    assertThat(ports()).containsExactly(1, 999);
  }

  @Test
  void anEarlierVersionsCopyKeepsTheLaterMachines() {
    commit(file(FILE));
    commit(boot(1));
    commit(file(RISKY));
    commit(boot(2));

    int base = commit(file(CopyMark.addTo(sourceOf(1), source(), 1)));
    assertThat(ports()).containsExactly(1, 2, 999);

    commit(file(CopyMark.addTo(sourceOf(2), source(), 2)).setBaseVersion(base));
    assertThat(ports()).containsExactly(1, 2, 999);
  }

  @Test
  void aFileMayNameWhatEditsHaveBroughtAndTakenAway() {
    commit(file(FILE));
    commit(boot(1));
    commit(boot(2));
    commit(editOf("{groups: {office: [vm-1, vm-2]}}"));
    commit(edit("vm-2", "null"));

    commit(file(FILE));
    commit(file(FILE.replace("from: web", "from: [office, vm-1]")));

    assertThat(ports()).containsExactly(1, 999);
    assertThat(send(file(FILE.replace("to: db", "to: bd"))).getRefused().getMessage())
        .startsWith("shop.yaml:7:");
  }

  @Test
  void aRollbackRevivesNoSecondPlace() {
    commit(file(FILE));
    commit(boot(1));
    commit(edit("vm-1-next", machine(1).replace("port: 1", "port: 2")));
    commit(file(RISKY).setConfirmWithinMs(3_000));
    commit(edit("vm-1", machine(1).replace("port: 1", "port: 2")));
    commit(edit("vm-1", machine(1).replace("port: 1", "port: 3")));

    bench.runUntil(() -> bench.rollbacks.size() == 1);

    assertThat(ports()).containsExactly(3, 999);
  }
}
