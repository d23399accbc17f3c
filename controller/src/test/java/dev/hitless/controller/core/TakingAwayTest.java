package dev.hitless.controller.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.knownbug.KnownBug;
import dev.hitless.ledger.state.Ownership;
import dev.hitless.ledger.state.Tenant;
import dev.hitless.network.compile.Compiler;
import dev.hitless.network.compile.ForgedErrors;
import dev.hitless.network.source.NetworkReader;
import dev.hitless.policy.Action;
import dev.hitless.policy.Change;
import dev.hitless.policy.Condition;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.Match;
import dev.hitless.policy.MatchField;
import dev.hitless.policy.Policy;
import dev.hitless.policy.Prefix;
import dev.hitless.policy.Rule;
import dev.hitless.policy.Slice;
import dev.hitless.policy.TenantId;
import dev.hitless.policy.Version;
import dev.hitless.protocol.FormatLevel;
import dev.hitless.wire.ledger.Refusal;
import dev.hitless.wire.ledger.Retention;
import dev.hitless.wire.peer.Answer;
import dev.hitless.wire.peer.Call;
import dev.hitless.wire.peer.Compile;
import dev.hitless.wire.peer.Stage;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No quota, full table or limit of size keeps a tenant from taking access away. */
class TakingAwayTest {
  private static final TenantId SHOP = new TenantId("shop");
  private static final TenantId OTHER = new TenantId("other");
  private static final int CAPACITY = 1_000;
  private static final String DENY = "{rules: {no: {first: true, deny: {from: vm-3, to: any}}}}";
  private static final String RULES =
      """
      rules:
        - {name: dns, allow: {from: web, to: web, protocol: udp, ports: [53, 54]}}
        - {name: all, allow: {from: vm-0, to: web}}
      """;
  private static final String FILE =
      "tenant: shop\ngroups: {web: [], idle: []}\nendpoints:\n"
          + repeated(32, n -> "  vm-" + n + ": " + machine(n, "web") + "\n")
          + RULES;
  private static final String WITH_GATEWAY =
      FILE.replace(
          "rules:",
          "  gw: {switch: leaf, port: 2, mac: \"02:00:00:00:00:02\", address: 0.0.0.0/0}\nrules:");

  private Bench bench = benchWith(FormatLevel.SUPPORTED, CAPACITY, limits -> limits);
  private int requests;

  private static Bench benchWith(int level, int capacity, UnaryOperator<Retention.Builder> limits) {
    return new Bench(
        level,
        new Fabric.Builder().add(Bench.LEAF, capacity, false).build(),
        ThreeSwitches.retaining(limits),
        0,
        0,
        0);
  }

  private static String repeated(int count, IntFunction<String> piece) {
    return IntStream.range(0, count).mapToObj(piece).collect(Collectors.joining());
  }

  private static String machine(int number, String groups) {
    return "{switch: leaf, port: 1, vlan: %d, address: 10.0.0.%d, groups: [%s]}"
        .formatted(number + 1, number, groups);
  }

  private Call.Builder call(TenantId tenant, Change change) {
    Call.Builder call = Bench.commitOf(tenant, "r" + ++requests, change, Stage.COLLECTED);
    call.setBounded(true).getProvenanceBuilder().setAuthor("ana");
    return call;
  }

  private Call.Builder file(String text) {
    Call.Builder call = call(SHOP, Change.NOTHING).setCompile(Compile.getDefaultInstance());
    call.getProvenanceBuilder().setSource(text);
    return call;
  }

  private Call.Builder edit(String json) {
    return call(SHOP, Change.NOTHING).setCompile(Compile.newBuilder().setEdit(json));
  }

  private Call.Builder setting(String name, String value) {
    return edit("{endpoints: {%s: %s}}".formatted(name, value));
  }

  private Call.Builder drops(TenantId tenant, int firstPriority, int count) {
    var change = new Change.Builder();
    IntStream.range(firstPriority, firstPriority + count)
        .forEach(each -> change.put(Bench.LEAF, new Rule(each, Match.ALL, Action.DROP)));
    return call(tenant, change.build(false));
  }

  private Call.Builder deletion() {
    Call.Builder call = call(SHOP, Change.NOTHING).setRollbackTo(0);
    call.getProvenanceBuilder().setRollbackTo(0).setDeletes(true);
    return call;
  }

  private Answer send(Call.Builder call) {
    Ownership ownership = bench.ledger().ownership();
    return bench.await(bench.call(ownership.owners().get(ownership.shardOf(SHOP)), call));
  }

  private void commit(Call.Builder call) {
    Answer answer = send(call);
    assertThat(answer.hasCommitted()).as(answer::toString).isTrue();
  }

  private void assertRefused(Call.Builder call, Refusal.Reason reason) {
    Answer answer = send(call);
    assertThat(answer.getRefused().getReason()).as(answer::toString).isEqualTo(reason);
  }

  private void raiseLevel() {
    bench.raiseLevel();
    bench.restartAll(0);
    bench.runUntil(() -> bench.ledger().ownership().level() == FormatLevel.SUPPORTED);
  }

  private Tenant shop() {
    return bench.ledger().tenantOrUnborn(SHOP);
  }

  /** Another tenant takes all that is left of the rule table, or of the token's half. */
  private void fill(boolean byTheToken) {
    int room = CAPACITY / (byTheToken ? 2 : 1) - bench.ledger().use(Bench.LEAF).heldRules();
    int first = 1 + bench.ledger().tenantOrUnborn(OTHER).committed().ruleCount();
    commit(drops(OTHER, first, room).setBounded(byTheToken));
  }

  @ParameterizedTest
  @ValueSource(ints = {FormatLevel.LOWEST, FormatLevel.SUPPORTED})
  void machinesAndRulesAreRemovedFromAFullTable(int level) {
    bench = benchWith(level, CAPACITY, limits -> limits);
    commit(file(FILE));

    fill(false);
    assertRefused(setting("vm-40", machine(40, "web")), Refusal.Reason.TABLE_FULL);
    assertThat(send(setting("vm-21", "null").setKind(Call.Kind.VALIDATE)).hasPreview()).isTrue();
    commit(setting("vm-21", "null"));
    fill(false);
    commit(file(FILE.replaceAll("  vm-(5|21):.*\n", "")));
    fill(false);
    commit(edit("{rules: {dns: null}}"));

    assertThat(shop().committed().sliceOn(Bench.LEAF).attachmentCount()).isEqualTo(30);
  }

  @Test
  void soIsAMachineBesideABlockAndInAConfirmWindowWhoseRollbackStillComes() {
    commit(file(FILE));
    commit(drops(SHOP, 3_000, 1));
    commit(file(FILE.replace("54", "55")).setConfirmWithinMs(5_000));
    for (int room = CAPACITY; room > 0; room /= 2) {
      int first = 1 + bench.ledger().tenantOrUnborn(OTHER).committed().ruleCount();
      room *= send(drops(OTHER, first, room).setBounded(false)).hasCommitted() ? 2 : 1;
    }
    assertThat(shop().rollback()).isPresent();

    commit(setting("vm-21", "null"));

    bench.runUntil(() -> shop().rollback().isEmpty());
    assertThat(shop().version().value()).isEqualTo(5);
    assertThat(shop().committed().sliceOn(Bench.LEAF).attachmentCount()).isEqualTo(31);
  }

  @Test
  void aGatewayGetsItsChecksOfErrorsOnlyAfterTheRaiseAndThenForAllMachines() {
    bench = benchWith(FormatLevel.TENTH_RELEASE, CAPACITY, limits -> limits);
    commit(file(WITH_GATEWAY));
    commit(setting("vm-40", machine(40, "web")));
    commit(file(WITH_GATEWAY.replace("54", "55")));
    commit(setting("vm-50", machine(50, "web")));
    commit(call(SHOP, Change.NOTHING).setRollbackTo(2));
    assertThat(shop().version().value()).isEqualTo(5);
    for (int version = 1; version <= 5; version++) {
      Policy then = bench.ledger().archive().policyAt(shop(), new Version(version)).orElseThrow();
      assertThat(ForgedErrors.areIn(then)).as("version %d", version).isFalse();
    }

    raiseLevel();
    commit(setting("vm-60", machine(60, "web")));

    Slice slice = shop().committed().sliceOn(Bench.LEAF);
    assertThat(slice.rules()).containsAll(ForgedErrors.of(slice));
    assertThat(ForgedErrors.areIn(slice)).isTrue();
    commit(call(SHOP, Change.NOTHING).setRollbackTo(5));
    assertThat(ForgedErrors.areIn(shop().committed())).as("after a rollback").isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aTenantFromBeforeTheRaiseNeedsNoRoomForThoseChecksToRemoveAMachine(boolean hasOtherChanges) {
    bench = benchWith(FormatLevel.TENTH_RELEASE, CAPACITY, limits -> limits);
    String outside = "  far: " + machine(99, "web").replace("10.0.0.", "11.0.0.") + "\n";
    commit(
        file(
            WITH_GATEWAY.replace("0.0.0.0/0", "10.0.0.0/8").replace("rules:", outside + "rules:")));
    if (hasOtherChanges) {
      commit(drops(SHOP, 7, 1));
    }
    raiseLevel();
    fill(false);

    commit(setting("far", "null"));
  }

  @Test
  void aMachineInsideAGatewaysPrefixIsRemovedFromItsOwnFullSwitch() {
    commit(file(WITH_GATEWAY));
    fill(false);

    Answer answer = send(setting("vm-21", "null"));

    KnownBug.shows(
        "LI4", "TABLE_FULL", () -> assertThat(answer.hasCommitted()).as("%s", answer).isTrue());
  }

  @Test
  void aMachineLeavesAGroupOnAFullTable() {
    commit(file(FILE));
    fill(false);

    Answer answer = send(setting("vm-21", machine(21, "")));

    KnownBug.shows(
        "LI4", "TABLE_FULL", () -> assertThat(answer.hasCommitted()).as("%s", answer).isTrue());
  }

  @Test
  void aMachineThatABlockNamesIsRemovedFromAFullTable() {
    commit(file(FILE));
    var fromIt = Match.of(List.of(Condition.of(MatchField.IP_SRC, Prefix.parse("10.0.0.21"))));
    Change block =
        new Change.Builder().put(Bench.LEAF, new Rule(3_000, fromIt, Action.DROP)).build(false);
    commit(call(SHOP, block));
    fill(false);

    Answer answer = send(setting("vm-21", "null"));

    KnownBug.shows(
        "LI4", "TABLE_FULL", () -> assertThat(answer.hasCommitted()).as("%s", answer).isTrue());
  }

  @Test
  void theNextEditWithRoomGivesExactlyWhatTheFileCompilesTo() {
    commit(file(FILE));
    fill(false);
    commit(setting("vm-21", "null"));
    commit(call(OTHER, new Change(Change.NOTHING.edits(), true)));

    commit(setting("vm-21", machine(21, "idle")));

    String edited = FILE.replace(machine(21, "web"), machine(21, "idle"));
    Change whole =
        Compiler.compile(NetworkReader.read("net", edited), bench.ledger().fabric(), Policy.NONE);
    assertThat(shop().committed().differenceMadeBy(whole).edits()).isEmpty();
  }

  @Test
  void aTokenAtItsShareOfATableCanRemoveDenyAndBlockButNotForEver() {
    commit(file(FILE));
    fill(true);

    assertRefused(setting("vm-40", machine(40, "web")), Refusal.Reason.QUOTA);
    assertRefused(drops(OTHER, 5_000, 1), Refusal.Reason.QUOTA);
    commit(setting("vm-21", "null"));
    commit(edit(DENY));
    commit(drops(SHOP, 3_000, 60));
    assertRefused(drops(SHOP, 4_000, 60), Refusal.Reason.QUOTA);
    commit(setting("vm-5", "null"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soCanOneAtItsBoundOnBytesOrOnRequestIds(boolean ofIds) {
    bench =
        benchWith(
            FormatLevel.LOWEST,
            CAPACITY,
            limits -> ofIds ? limits.setCommitIdBytes(1) : limits.setTokenBytes(1));
    commit(file(FILE));

    assertRefused(setting("vm-40", machine(40, "web")), Refusal.Reason.QUOTA);
    assertRefused(edit("{rules: {more: {allow: {from: any, to: any}}}}"), Refusal.Reason.QUOTA);
    assertRefused(file(FILE), Refusal.Reason.QUOTA);
    assertRefused(file(FILE.replace("54", "55")), Refusal.Reason.QUOTA);
    commit(file(FILE.replace(", 54", "").replaceAll("  vm-5:.*\n", "")));
    commit(setting("vm-21", "null"));
    commit(setting("vm-22", machine(22, "")));
    commit(edit("{groups: {idle: null}}"));
    commit(edit(DENY));
    commit(drops(SHOP, 3_000, 1));
    commit(edit("{rules: {all: null}}"));
    commit(deletion());
  }

  @Test
  void aMachineCanStillMoveJustBeyondTheBoundOnBytes() {
    bench = benchWith(FormatLevel.LOWEST, CAPACITY, limits -> limits.setTokenBytes(40_000));
    String moving = "{switch: leaf, port: %d, mac: \"02:00:00:00:00:01\", address: 10.0.1.1}";
    commit(file(FILE));
    commit(setting("db", moving.formatted(2)));
    for (int next = 32; send(setting("vm-" + next, machine(next, "web"))).hasCommitted(); next++) {
      assertThat(next).isLessThan(200);
    }

    commit(setting("db-next", moving.formatted(3)));
    commit(setting("db", moving.formatted(3)));
    assertRefused(setting("db-2", machine(250, "web")), Refusal.Reason.QUOTA);
    assertRefused(
        setting("db", "{switch: leaf, peer: bank, address: 10.0.1.1}"), Refusal.Reason.QUOTA);
  }

  @Test
  void editsStopAtTheLimitOfTheCompilerWhereAccessCanStillBeTakenAway() {
    bench = benchWith(FormatLevel.SUPPORTED, 100_000, limits -> limits);
    // A name is paid for with each of its addresses, so this file costs much and is quickly read.
    String costly = "  ? " + "x".repeat(200_000) + "\n  : " + host(0, 240) + "\nrules:";
    commit(file(FILE.replace("rules:", costly)));

    int next = 1;
    Answer last;
    while ((last = send(setting("y".repeat(250) + next, host(next, 200)))).hasCommitted()) {
      assertThat(++next).isLessThan(40);
    }
    assertThat(last.getRefused().getMessage()).contains("too large to compile");

    Ownership before = bench.ledger().ownership();
    bench.kill(before.owners().get(before.shardOf(SHOP)));
    bench.runUntil(() -> !bench.ledger().ownership().equals(before));
    commit(
        edit(
            DENY.replace(
                "vm-3",
                "vm-3, protocol: tcp, ports: [" + repeated(2_000, n -> 2 * n + 1 + ",") + "]")));
    commit(setting("vm-21", "null"));
    commit(call(SHOP, Change.NOTHING).setCompile(Compile.newBuilder().setAgain(true)));
  }

  private static String host(int number, int addresses) {
    return "{switch: leaf, port: %d, mac: \"02:00:00:00:00:01\", addresses: [%s]}"
        .formatted(number + 2, repeated(addresses, n -> "10.1." + number + "." + n + ","));
  }
}
