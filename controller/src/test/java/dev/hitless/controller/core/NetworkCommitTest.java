package dev.hitless.controller.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.controller.core.event.CallId;
import dev.hitless.controller.core.work.JobScheduler;
import dev.hitless.knownbug.KnownBug;
import dev.hitless.ledger.state.Tenant;
import dev.hitless.network.apply.CopyMark;
import dev.hitless.policy.Action;
import dev.hitless.policy.Addressing;
import dev.hitless.policy.Attachment;
import dev.hitless.policy.Change;
import dev.hitless.policy.Entry;
import dev.hitless.policy.IpVersion;
import dev.hitless.policy.Match;
import dev.hitless.policy.Policy;
import dev.hitless.policy.Prefix;
import dev.hitless.policy.Rule;
import dev.hitless.policy.Slice;
import dev.hitless.policy.TenantId;
import dev.hitless.policy.Version;
import dev.hitless.protocol.PackedChanges;
import dev.hitless.wire.ledger.Provenance;
import dev.hitless.wire.ledger.Refusal;
import dev.hitless.wire.peer.Answer;
import dev.hitless.wire.peer.Call;
import dev.hitless.wire.peer.Compile;
import dev.hitless.wire.peer.PeakUse;
import dev.hitless.wire.peer.Preview;
import dev.hitless.wire.peer.Stage;
import java.util.List;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The owner compiles a network file on a worker, against the version that it replaces. */
class NetworkCommitTest {
  private static final TenantId SHOP = new TenantId("shop");
  private static final Rule BLOCK = new Rule(60_000, Match.ALL, Action.DROP);
  private static final String FILE =
      """
      tenant: shop
      endpoints:
        web: {switch: leaf, port: 1, vlan: 10, address: 10.0.1.5}
        db: {switch: leaf, port: 2, vlan: 10, address: 10.0.2.7}
      rules:
        - allow: {from: web, to: db, protocol: tcp, ports: 443}
      """;
  private static final String NAMING_MACS =
      FILE.replace("10.0.1.5}", "10.0.1.5, mac: '52:54:00:00:00:01'}");
  private static final String LEASING =
      NAMING_MACS
          + "subnets: {main: {prefix: 10.0.1.0/24, dhcp: true}, fixed: {prefix: 10.0.2.0/24}}";

  private final Bench bench = new Bench(Bench.oneSwitch());
  private int requests;

  private Call.Builder file(String text) {
    return Bench.commitOf(SHOP, "r" + ++requests, Change.NOTHING, Stage.IN_FORCE)
        .setCompile(Compile.newBuilder().setFileName("shop.yaml"))
        .setProvenance(Provenance.newBuilder().setSource(text));
  }

  private Call.Builder put(TenantId tenant, Rule rule) {
    return Bench.commitOf(
        tenant,
        "r" + ++requests,
        new Change.Builder().put(Bench.LEAF, rule).build(false),
        Stage.IN_FORCE);
  }

  private CallId submit(Call.Builder call) {
    return bench.call(bench.controllers.firstKey(), call);
  }

  private Answer send(Call.Builder call) {
    return bench.await(submit(call));
  }

  private Slice slice() {
    return bench.ledger().tenantOrUnborn(SHOP).committed().sliceOn(Bench.LEAF);
  }

  @Test
  void aDryRunCountsTheEntriesThatTheCommitThenTakes() {
    Preview plan = send(file(FILE).setKind(Call.Kind.VALIDATE)).getPreview();
    assertThat(slice().isEmpty()).isTrue();

    assertThat(send(file(FILE)).getCommitted().getVersion()).isEqualTo(1);
    assertThat(slice().ruleCount()).isPositive().isEqualTo(plan.getPeaks(0).getEntries());

    PeakUse next =
        send(file(FILE.replace("443", "[80, 8080]")).setKind(Call.Kind.VALIDATE))
            .getPreview()
            .getPeaks(0);
    assertThat(List.of(next.getAdded(), next.getRemoved())).containsExactly(2, 1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "subnets: {main: {prefix: 10.0.1.0/24}}"})
  void aLeaseThatTheFileNoLongerGivesIsEndedUntilItIsOverwritten(String subnets) {
    String plain = FILE.replace("10.0.1.5}", "10.0.1.5, mac: '52:54:00:00:00:01'}");
    send(file(LEASING));

    send(file(plain + subnets));
    assertThat(addressingAt(1)).contains("dhcp ended");
    assertThat(addressingAt(2)).doesNotContain("dhcp");

    send(file(plain.replace("port: 1,", "port: 3,") + subnets));
    assertThat(addressingAt(3)).contains("dhcp ended");

    Call.Builder overwriting = file(plain + subnets);
    overwriting.getCompileBuilder().setOverwrite(true);
    send(overwriting);
    assertThat(addressingAt(1)).doesNotContain("dhcp");
  }

  @Test
  void soIsOneWhoseAttachmentIsRemovedAndComesBackWithoutDhcp() {
    send(file(LEASING));
    assertThat(send(file("{tenant: shop, endpoints: {}}")).hasCommitted()).isTrue();

    send(file(NAMING_MACS));

    String addressing = addressingAt(1);
    KnownBug.shows("PK8", "dhcp ended", () -> assertThat(addressing).contains("dhcp ended"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soIsOneThatARollbackTakesAway(boolean automatic) {
    send(file(NAMING_MACS));
    send(file(LEASING).setConfirmWithinMs(automatic ? 2_000 : 0));

    if (automatic) {
      bench.run(3_000);
    } else {
      send(put(SHOP, BLOCK).clearChange().setRollbackTo(1));
    }
    assertThat(addressingAt(1)).contains("dhcp ended");

    assertThat(send(file(NAMING_MACS.replace("443", "80"))).hasCommitted()).isTrue();
    assertThat(addressingAt(1)).contains("dhcp ended");
    assertThat(send(put(SHOP, BLOCK).clearChange().setRollbackTo(2)).hasCommitted()).isTrue();
    assertThat(addressingAt(1)).endsWith("dhcp");
  }

  @ParameterizedTest
  @ValueSource(strings = {"10.0.1.5", "2001:db8::5", ""})
  void andOneThatAChangeInJsonTakesAwayUntilItsAttachmentIsDeletedAndPut(String address) {
    send(file(LEASING));
    var plain =
        new Attachment(
            1,
            10,
            Attachment.NO_MAC,
            address.isEmpty() ? Addressing.NONE : Addressing.of(Prefix.parse(address)));

    for (int times = 0; times < 2; times++) {
      assertThat(send(change(new Change.Builder().put(Bench.LEAF, plain))).hasCommitted()).isTrue();
      assertThat(addressingAt(1)).contains("dhcp ended");
    }

    send(change(new Change.Builder().delete(Bench.LEAF, plain).put(Bench.LEAF, plain)));
    assertThat(slice().attachmentAt(1, 10)).contains(plain);
  }

  @Test
  void aHostKeepsTheDhcpOfAnotherVlanThatHasNoneFromTheEdge() {
    String twoVlans = LEASING.replace("10.0.2.7}", "10.0.2.7, mac: '52:54:00:00:00:01'}");
    send(file(twoVlans));

    send(file(twoVlans.replace("443", "80")));

    assertThat(addressingAt(2)).doesNotContain("dhcp");
  }

  private Call.Builder change(Change.Builder change) {
    return Bench.commitOf(SHOP, "r" + ++requests, change.build(false), Stage.IN_FORCE);
  }

  private String addressingAt(int port) {
    return slice().attachmentAt(port, 10).orElseThrow().addressing().toString();
  }

  @Test
  void aMistakeIsRefusedWithItsLine() {
    assertThat(send(file(FILE.replace("to: db", "to: dbb"))).getRefused().getMessage())
        .startsWith("shop.yaml:6: ");
    assertThat(send(file(FILE.replace("leaf, port: 2", "laef, port: 2"))).getRefused().getMessage())
        .startsWith("shop.yaml:4: the fabric has no switch laef");
    assertThat(send(file(FILE.replace("shop", "bank"))).getRefused().getMessage())
        .contains("is for tenant bank");
    assertThat(
            send(file(FILE + "x".repeat(900) + ": " + "y".repeat(9_000))).getRefused().getMessage())
        .hasSizeBetween(1, 1_100);
    assertThat(slice().isEmpty()).isTrue();
  }

  @Test
  void itKeepsABlockAndUndoesNoOtherChangeUnlessToldTo() {
    send(file(FILE));
    send(put(SHOP, BLOCK));
    assertThat(send(file(FILE).setKind(Call.Kind.VALIDATE)).getPreview().getWarningsList())
        .anyMatch(each -> each.contains("keeps what blocks"));
    assertThat(send(file(FILE.replace("443", "80"))).hasCommitted()).isTrue();
    assertThat(slice().contains(BLOCK)).isTrue();

    send(put(SHOP, new Rule(7, Match.ALL, Action.DROP)));
    assertThat(send(file(FILE)).getRefused().getReason()).isEqualTo(Refusal.Reason.CONFLICT);
    assertThat(send(file(FILE).setCompile(Compile.newBuilder().setOverwrite(true))).hasCommitted())
        .isTrue();
    assertThat(slice().contains(BLOCK)).isFalse();
  }

  @Test
  void aFileThatQueuesBehindABlockKeepsIt() {
    send(file(FILE));
    submit(put(SHOP, BLOCK));
    assertThat(send(file(FILE.replace("443", "80"))).getCommitted().getVersion()).isEqualTo(3);
    assertThat(slice().contains(BLOCK)).isTrue();
  }

  @Test
  void filesThatQueueShareAWaveAndEachIsCheckedAgainstTheOneBefore() {
    send(file(FILE));
    send(put(SHOP, BLOCK));
    bench.holdsJobs = true;
    submit(file(FILE.replace("443", "1")));
    bench.runUntil(() -> !bench.heldJobs.isEmpty());
    List<CallId> sharing =
        Stream.of("2", "3", "4").map(port -> submit(file(FILE.replace("443", port)))).toList();
    CallId outdated = submit(file(CopyMark.addTo(FILE, FILE.replace("443", "1"), 1)));
    bench.run(10);
    bench.holdsJobs = false;
    bench.heldJobs.forEach(Runnable::run);

    var versions = new TreeSet<Integer>();
    bench.runUntil(
        () -> {
          versions.add(bench.ledger().tenantOrUnborn(SHOP).version().value());
          return bench.isAnswered(outdated);
        });

    assertThat(versions).containsExactly(2, 3, 6);
    assertThat(sharing)
        .map(each -> bench.await(each).getCommitted().getVersion())
        .containsExactly(4, 5, 6);
    assertThat(bench.await(outdated).getRefused().getReason()).isEqualTo(Refusal.Reason.CONFLICT);
    assertThat(slice().contains(BLOCK)).isTrue();
  }

  @Test
  void compilingAgainTakesTheLastFileThatWasNotRolledBack() {
    var again = Compile.newBuilder().setAgain(true);
    assertThat(send(file("").setCompile(again)).getRefused().getMessage())
        .contains("no network file");
    send(file(FILE));
    send(put(SHOP, BLOCK));
    Slice second = slice();
    send(file(FILE.replace("443", "80")));
    send(
        file("")
            .clearCompile()
            .setRollbackTo(2)
            .setProvenance(Provenance.newBuilder().setRollbackTo(2)));

    assertThat(send(file("").setCompile(again)).getCommitted().getVersion()).isEqualTo(5);
    assertThat(slice()).isEqualTo(second);
  }

  @Test
  void aFileThatIsBeingCompiledDelaysNoOtherTenant() {
    bench.holdsJobs = true;
    CallId slow = submit(file(FILE));
    bench.runUntil(() -> !bench.heldJobs.isEmpty());
    for (int other = 0; other < 10; other++) {
      assertThat(send(put(new TenantId("other-" + other), BLOCK)).hasCommitted()).isTrue();
    }
    assertThat(bench.isAnswered(slow)).isFalse();

    bench.holdsJobs = false;
    bench.heldJobs.forEach(Runnable::run);
    assertThat(bench.await(slow).hasCommitted()).isTrue();
  }

  @Test
  void aSourceThatBreaksTheParserIsPassedOver() {
    send(file(FILE));
    send(file("\"\\x").clearCompile());

    assertThat(send(file(FILE.replace("443", "80"))).getCommitted().getVersion()).isEqualTo(3);
  }

  @Test
  void aChangeThatBringsTheLastFileAsItsSourceIsNotUndoneByTheNext() {
    send(file(FILE));

    assertThat(nextFileAfterADenyWithSource(FILE).getRefused().getMessage())
        .contains("came from no network file");
  }

  @Test
  void norIsOneThatBringsANewFile() {
    send(file(FILE));

    Answer next = nextFileAfterADenyWithSource(FILE.replace("443", "22"));

    assertThat(next.getRefused().getMessage()).contains("came from no network file");
  }

  @Test
  void norIsATenantsFirst() {
    assertThat(nextFileAfterADenyWithSource(FILE).hasRefused()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSavedPlanOfANewFileCountsAsCompiledUnlessItsDeliveryIsEdited(boolean isEdited) {
    Preview plan = send(file(FILE).setKind(Call.Kind.VALIDATE)).getPreview();
    var change = new Change.Builder();
    for (Entry entry :
        PackedChanges.unpack(plan.getDifference()).edits().firstEntry().getValue().put()) {
      change.put(
          Bench.LEAF,
          isEdited && entry instanceof Rule rule && rule.action() instanceof Action.Output to
              ? new Rule(rule.priority(), rule.match(), new Action.Output(1, 10, to.setDscp()))
              : entry);
    }
    send(file(FILE).clearCompile().setChange(PackedChanges.pack(change.build(false))));

    assertThat(send(file(FILE.replace("443", "80"))).hasRefused()).isEqualTo(isEdited);
  }

  @Test
  void aRollbackOnOtherPathsBringsTheAttachmentsOfItsVersionAndNoOthers() {
    send(file(FILE));
    Change first = Policy.NONE.differenceTo(bench.ledger().tenantOrUnborn(SHOP).committed());
    send(file(FILE.replace("port: 2", "port: 3")));
    Supplier<Call.Builder> back =
        () ->
            file(FILE)
                .clearCompile()
                .setChange(PackedChanges.pack(new Change(first.edits(), true)));

    assertThat(send(back.get().setReroutedVersion(2)).getRefused().getMessage())
        .contains("exactly the attachments of version 2");
    assertThat(send(back.get().setReroutedVersion(7)).getRefused().getMessage())
        .contains("version 7 is not in the history");
    assertThat(send(back.get().setReroutedVersion(1)).hasCommitted()).isTrue();
  }

  @Test
  void aBlockAlsoStopsIpv6ButTheSameRuleOfATenantWithNoFileDoesNot() {
    send(
        file(
            FILE.replace(
                "address: 10.0.1.5",
                "mac: '02:00:00:00:00:01', address: [10.0.1.5, '2001:db8::5']")));
    Slice before = slice();
    var plain = new TenantId("plain");
    send(put(plain, new Rule(1, Match.ALL.in(IpVersion.V6), Action.DROP)));

    send(put(SHOP, BLOCK));
    send(put(plain, BLOCK));

    assertThat(slice().minus(before).rules())
        .map(rule -> rule.match().version())
        .containsExactlyInAnyOrder(IpVersion.values());
    assertThat(bench.ledger().tenantOrUnborn(plain).committed().ruleCount()).isEqualTo(2);
    Change deletion = new Change.Builder().delete(Bench.LEAF, BLOCK).build(false);
    send(Bench.commitOf(SHOP, "lift", deletion, Stage.IN_FORCE));
    assertThat(slice()).isEqualTo(before);
  }

  @Test
  void aDryRunCountsTheSecondEntryOfAnAttachmentBesideARuleForIpv6() {
    Change host =
        new Change.Builder().put(Bench.LEAF, new Attachment(1, 10, Attachment.NO_MAC)).build(false);
    send(Bench.commitOf(SHOP, "host", host, Stage.IN_FORCE));

    assertThat(Stream.of(IpVersion.values()))
        .map(version -> put(SHOP, new Rule(1, Match.ALL.in(version), Action.DROP)))
        .map(call -> send(call.setKind(Call.Kind.VALIDATE)).getPreview().getPeaks(0))
        .map(PeakUse::getAttachmentEntries)
        .containsExactly(1, 2);
  }

  private Answer nextFileAfterADenyWithSource(String source) {
    Call.Builder deny = put(SHOP, new Rule(1_990, Match.ALL, Action.DROP));
    assertThat(send(deny.setProvenance(Provenance.newBuilder().setSource(source))).hasCommitted())
        .isTrue();
    return send(file(FILE.replace("443", "80")));
  }

  @Test
  void aSavedPlanOfTheLastFileCountsAsCompiled() {
    send(file(FILE));
    send(put(SHOP, new Rule(1_990, Match.ALL, Action.DROP)));
    Call.Builder overwriting = file(FILE).setKind(Call.Kind.VALIDATE);
    overwriting.getCompileBuilder().setOverwrite(true);
    Preview plan = send(overwriting).getPreview();
    send(put(SHOP, BLOCK));
    int version =
        send(file(FILE).clearCompile().setChange(plan.getDifference())).getCommitted().getVersion();

    Tenant shop = bench.ledger().tenantOrUnborn(SHOP);
    assertThat(
            bench
                .ledger()
                .archive()
                .provenance(shop, new Version(version))
                .map(Provenance::getSource))
        .contains(FILE);
  }

  @Test
  void callersWhoHoldEveryWorkerDelayNoAutomaticRollback() {
    send(put(SHOP, BLOCK).setConfirmWithinMs(2_000));
    holdEveryWorker();

    bench.run(3_000);

    assertThat(slice().contains(BLOCK)).isFalse();
  }

  @Test
  void norAnotherCallersSmallFile() {
    holdEveryWorker();

    assertThat(send(file(FILE).setKind(Call.Kind.VALIDATE)).hasPreview()).isTrue();
    assertThat(send(file(FILE)).hasCommitted()).isTrue();
  }

  private void holdEveryWorker() {
    bench.holdsJobs = true;
    bench.mostHeldAtEach = JobScheduler.THREADS;
    for (int token = 0; token < 60; token++) {
      Call.Builder slow = file(FILE).setTenant("other-" + token).setKind(Call.Kind.VALIDATE);
      slow.getProvenanceBuilder().setAuthor("token-" + token);
      submit(slow);
    }
    bench.runUntil(() -> bench.heldJobs.size() == JobScheduler.THREADS * bench.controllers.size());
    bench.holdsJobs = false;
  }
}
