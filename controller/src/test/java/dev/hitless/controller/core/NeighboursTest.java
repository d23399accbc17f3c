package dev.hitless.controller.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.controller.core.event.CoreSettings;
import dev.hitless.knownbug.KnownBug;
import dev.hitless.policy.Change;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.InterfaceIds;
import dev.hitless.policy.TenantId;
import dev.hitless.protocol.FormatLevel;
import dev.hitless.wire.api.TokenInfo;
import dev.hitless.wire.ledger.AdminRecord;
import dev.hitless.wire.ledger.Provenance;
import dev.hitless.wire.ledger.Setting;
import dev.hitless.wire.peer.Answer;
import dev.hitless.wire.peer.Call;
import dev.hitless.wire.peer.Compile;
import dev.hitless.wire.peer.Stage;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What one tenant, or its token, may attach beside another's machines and peerings. */
class NeighboursTest {
  private static final Fabric FABRIC = new Fabric.Builder().add(Bench.LEAF, 10_000, false).build();
  private static final int VAULTS_PORT = InterfaceIds.portsOf("vault").getFirst();
  private static final String RANGE = "leaf:32768-65000";

  private Bench bench = new Bench(FABRIC);
  private int requests;

  @ParameterizedTest
  @ValueSource(ints = {FormatLevel.NINTH_RELEASE, FormatLevel.TENTH_RELEASE})
  void thePortOfAnInterfaceOrAPeeringIsItsTenantsAltogether(int level) {
    bench = new Bench(level, FABRIC, CoreSettings.DEFAULT, 0, 0, 0);
    commit(file("bank", "interface: vault", "peer: buyer"));

    for (int port : List.of(VAULTS_PORT, InterfaceIds.portsOf("bank>buyer").getFirst())) {
      assertThat(refusal(file("shop", "vlan: 5, port: " + port)))
          .contains("belongs to tenant bank")
          .doesNotContain("vault", "buyer");
    }
    commit(file("shop", "vlan: 5, port: " + (VAULTS_PORT + 1)));
  }

  @Test
  void aPortIsKeptForTheInterfaceThatARollbackBringsBack() {
    commit(file("bank", "port: 1", "interface: vault"));
    commit(collected(file("bank", "port: 1")).setConfirmWithinMs(100_000));

    assertThat(refusal(file("shop", "vlan: 5, port: " + VAULTS_PORT))).contains("for a rollback");
  }

  @Test
  void anInterfaceAvoidsAPortThatAnothersRollbackBringsBack() {
    commit(file("shop", "port: 1", "vlan: 5, port: " + VAULTS_PORT));
    commit(collected(file("shop", "port: 1")).setConfirmWithinMs(100_000));

    commit(file("bank", "interface: vault"));

    var bank = bench.ledger().tenantOrUnborn(new TenantId("bank"));
    assertThat(bank.committed().sliceOn(Bench.LEAF).attachments())
        .extracting(each -> each.port())
        .containsExactly(InterfaceIds.portsOf("vault").get(1));
  }

  @Test
  void aVlanWaitsUntilTheInterfaceThatHasLeftIsCollected() {
    commit(file("bank", "port: 1", "interface: vault"));
    commit(file("bank", "port: 1"));

    commit(file("shop", "vlan: 5, port: " + VAULTS_PORT));

    assertThat(bench.ledger().tenantOrUnborn(new TenantId("bank")).live()).hasSize(1);
  }

  @Test
  void aTokenWithoutPortsTakesNoVlanAtAnotherTenantsPort() {
    commit(file("bank", "port: 1, vlan: 20", "port: 2"));
    var ana = token("ana", "shop*");

    for (String place : List.of("port: 1", "port: 1, vlan: 21", "port: 2, vlan: 5")) {
      assertThat(refusal(ana.apply(file("shop", place)))).contains("names no ports");
    }
    commit(ana.apply(file("shop", "port: 3, vlan: 1")));
    commit(ana.apply(file("shop-2", "port: 3, vlan: 2")));
    commit(token("bo", "mall", "leaf:1:100-199").apply(file("mall", "port: 1, vlan: 100")));

    commit(ana.apply(file("shop", "port: 1, vlan: 21")));
    assertThat(refusal(ana.apply(file("shop", "port: 1")))).contains("names no ports");
  }

  @Test
  void aTokenWithoutPortsKeepsWhatAnAdminHasGivenItsTenant() {
    commit(file("bank", "port: 1, vlan: 20"));
    int given = commit(file("shop", "port: 1, vlan: 21", "port: 2"));
    var ana = token("ana", "shop");

    commit(ana.apply(file("shop", "port: 2", "port: 1, vlan: 21")));
    commit(ana.apply(file("shop", "port: 2")).setConfirmWithinMs(100_000));
    commit(ana.apply(rollback("shop", given)).setBaseVersion(given + 2));
  }

  @Test
  void onASharedSwitchATokenNamesOnlyTheInterfacesThatItWasGiven() {
    var plain = token("plain", "shop");
    commit(plain.apply(file("shop", "interface: first")));
    commit(file("bank", "port: 1"));
    String[] more = {"interface: first", "interface: shop-2"};

    assertThat(refusal(plain.apply(file("shop", more)))).contains("names no interfaces");
    assertThat(refusal(token("peers", "shop", "leaf:2", RANGE).apply(file("shop", more))))
        .contains("names no interfaces");
    var named = token("named", "shop", "leaf:interface=shop-*");
    for (String place : List.of("interface: vault", "port: 40000")) {
      assertThat(refusal(named.apply(file("shop", place)))).contains("not at one of the ports");
    }
    commit(named.apply(file("shop", more)));
    commit(token("cloud", "shop", RANGE).apply(file("shop", "interface: any")));
  }

  @Test
  void aTokenWithoutPortsTakesNoMachineThatIsYetToBeAttached() {
    Answer answer = send(token("ana", "shop").apply(file("shop", "interface: vault")));

    KnownBug.shows(
        "11-N16",
        "the first claim",
        () -> assertThat(answer.hasRefused()).as("the first claim").isTrue());
  }

  /** The token {@code ana} peers shop with bank, and deletes it. Returns bank's version. */
  private int peerAndDelete(UnaryOperator<Call.Builder> ana) {
    int version = commit(file("bank", "port: 1", "peer: shop"));
    commit(ana.apply(file("shop", "port: 2", "peer: bank")));
    commit(ana.apply(rollback("shop", 0)));
    return version;
  }

  @Test
  void whoeverGetsADeletedTenantsNameNeedsItsPeersToAgreeAgain() {
    peerAndDelete(token("ana", "shop"));
    var bob = token("bob", "shop");
    var joining = new String[] {"port: 3", "peer: bank"};

    assertThat(refusal(bob.apply(file("shop", joining)))).contains("has been deleted since");
    assertThat(refusal(bob.apply(rollback("shop", 1)))).contains("has been deleted since");
    commit(bob.apply(file("shop", "port: 3")));
    commit(bob.apply(rollback("shop", 0)));
    commit(bob.apply(file("shop", "port: 3")));
    commit(file("bank", "peer: shop", "port: 1"));
    assertThat(refusal(bob.apply(file("shop", joining)))).contains("has been deleted since");

    commit(file("bank", "port: 1"));
    commit(file("bank", "port: 1", "peer: shop"));
    commit(bob.apply(file("shop", joining)));
  }

  @Test
  void aTenantThatWasDeletedAtLevel12PassesNoPeersOnEither() {
    bench = new Bench(FormatLevel.NINTH_RELEASE, FABRIC, CoreSettings.DEFAULT, 0, 0, 0);
    peerAndDelete(token("ana", "shop"));
    var bob = token("bob", "shop");
    assertThat(refusal(bob.apply(file("shop", "peer: bank")))).contains("has been deleted since");

    bench.raiseLevel();
    bench.restartAll(0);
    bench.runUntil(() -> bench.ledger().ownership().level() == FormatLevel.SUPPORTED);
    commit(bob.apply(file("shop", "port: 3")));

    assertThat(refusal(bob.apply(file("shop", "peer: bank")))).contains("has been deleted since");
  }

  @Test
  void aPeersRollbackBringsNoConsentBackForTheNewHolderOfTheName() {
    int agreeing = peerAndDelete(token("ana", "shop"));
    commit(file("bank", "port: 1"));
    commit(token("bob", "shop").apply(file("shop", "port: 3", "peer: bank")));

    assertThat(refusal(rollback("bank", agreeing))).contains("has passed to another holder");
  }

  @Test
  void anAutomaticRollbackAgreesForNoPeer() {
    int agreeing = peerAndDelete(token("ana", "shop"));
    commit(file("bank", "port: 1"));
    var bob = token("bob", "shop");
    commit(bob.apply(file("shop", "port: 3")));
    commit(bob.apply(rollback("shop", 0)));
    commit(bob.apply(file("shop", "port: 3", "peer: bank")));

    int unconfirmed = commit(bob.apply(file("shop", "port: 3")).setConfirmWithinMs(1_000));
    bench.runUntil(
        () -> bench.ledger().tenantOrUnborn(new TenantId("shop")).version().value() > unconfirmed);

    assertThat(refusal(rollback("bank", agreeing))).contains("has passed to another holder");
  }

  @Test
  void whoeverDeletedATenantGetsItsPeersBackAndSoDoesAnAdmin() {
    var ana = token("ana", "shop");
    int agreeing = peerAndDelete(ana);

    commit(ana.apply(rollback("shop", 1)));
    commit(file("bank", "port: 1"));
    commit(rollback("bank", agreeing));
    commit(ana.apply(rollback("shop", 0)));
    commit(file("shop", "peer: bank"));
  }

  private UnaryOperator<Call.Builder> token(String name, String tenants, String... ports) {
    var token = TokenInfo.newBuilder().addTenants(tenants).addAllPorts(List.of(ports)).build();
    var setting = Setting.newBuilder().setKey("token/" + name).setValue(token.toByteString());
    bench.await(bench.administer(AdminRecord.newBuilder().setSetting(setting)));
    return call ->
        call.setBounded(true)
            .setTokenKey(setting.getKey())
            .setProvenance(call.getProvenance().toBuilder().setAuthor(name));
  }

  private Call.Builder call(String tenant) {
    return Bench.commitOf(new TenantId(tenant), "r" + ++requests, Change.NOTHING, Stage.IN_FORCE);
  }

  /** Each endpoint's addresses follow from its place in the list. */
  private Call.Builder file(String tenant, String... places) {
    var text = new StringBuilder("tenant: " + tenant + "\nendpoints:\n");
    for (int at = 1; at <= places.length; at++) {
      String mac = places[at - 1].startsWith("peer") ? "" : ", mac: '02:00:00:00:01:0" + at + "'";
      text.append(
          "  e%d: {switch: leaf, address: 10.0.1.%<d, %s%s}\n".formatted(at, places[at - 1], mac));
    }
    return call(tenant)
        .setCompile(Compile.newBuilder().setFileName("file.yaml"))
        .setProvenance(Provenance.newBuilder().setSource(text.toString()));
  }

  private Call.Builder rollback(String tenant, int version) {
    return call(tenant)
        .setRollbackTo(version)
        .setProvenance(Provenance.newBuilder().setRollbackTo(version).setDeletes(version == 0));
  }

  private static Call.Builder collected(Call.Builder call) {
    return call.setWait(Stage.COLLECTED).setTimeoutMs(60_000);
  }

  private Answer send(Call.Builder call) {
    return bench.await(bench.call(bench.controllers.keySet().iterator().next(), call));
  }

  private int commit(Call.Builder call) {
    Answer answer = send(call);
    assertThat(answer.hasCommitted()).as(answer::toString).isTrue();
    return answer.getCommitted().getVersion();
  }

  private String refusal(Call.Builder call) {
    Answer answer = send(call);
    assertThat(answer.hasRefused()).as(answer::toString).isTrue();
    return answer.getRefused().getMessage();
  }
}
