package dev.hitless.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.hitless.lab.JsonFiles;
import dev.hitless.lab.hosts.HostsTour;
import dev.hitless.lab.hosts.Machine;
import dev.hitless.lab.layout.LabFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.awaitility.core.ThrowingRunnable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Linux hosts on Open vSwitch, of shop and of cafe, which both use a service of bank's. */
class PeeringIT {
  private static final String FABRIC =
      """
      {"switches": [{"id": "leaf-1", "capacity": 1000}, {"id": "leaf-2", "capacity": 1000}],
       "links": [{"a": {"switch": "leaf-1", "port": 49}, "b": {"switch": "leaf-2", "port": 49}}]}
      """;
  private static final String FILE =
      """
      tenant: %1$s
      subnets:
        main: {prefix: 10.%2$d.0.0/16, gateway: 10.%2$d.0.1, dhcp: {mtu: 1400}}
      groups: {outside: []}
      endpoints:
        host: {switch: %3$s, interface: %1$s-id, mac: "52:54:00:00:00:0%2$d", address: 10.%2$d.0.9}
      rules:
        - allow: {from: outside, to: any, protocol: tcp, ports: 53}
        - allow: {from: outside, to: any, protocol: udp, ports: 53}
        - allow: {from: host, to: outside, protocol: tcp, ports: [22, 53]}
        - allow: {from: host, to: outside, protocol: udp, ports: 53}
      """;
  private static final String SHOP = "10.1.0.9";
  private static final String BANK = "10.2.0.9";
  private static final String CAFE = "10.3.0.9";
  private static final String TRACE = "trace shop --from host --to " + BANK + " --port ";
  private static final String QUESTIONS = "50";
  private static final int DROPPED = 5;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  private Path folder;

  private int ownPort = 40_000;

  @Test
  void tenantsMeetWhileBothAgreeAndUnderTheRulesOfBoth() throws IOException {
    assumeTrue(
        HostsTour.canRun() || "true".equals(System.getenv("CI")),
        "this user can't make Linux hosts");
    Files.createDirectories(folder.resolve("w/tenants"));
    Files.writeString(folder.resolve("w/fabric.json"), FABRIC);
    try (var own = new TestLab(folder, "lab")) {
      own.lab("up --dir DIR --workload w --dataplane ovs --controllers 1").succeeded();
      try (Machine shop = boot(own.file(), "shop", 1, "leaf-1");
          Machine bank = boot(own.file(), "bank", 2, "leaf-2");
          Machine cafe = boot(own.file(), "cafe", 3, "leaf-2")) {
        bothMustAgree(shop, bank);
        theRulesOfBothHold(shop, bank);
        theClientsOfAServiceStayApart(shop, cafe);
        nothingIsLostThroughCommitsAndAnUpgrade(own, shop);
        aGuardDropsWhatAPeerSendsIn(shop, cafe);
        aTraceShowsNoStrangersRules(own.file());
        movingTakesACommitOfEachSide(shop);
        eitherSideEndsIt(shop, bank);
      }
    }
  }

  private void bothMustAgree(Machine shop, Machine bank) throws IOException {
    peer("shop", "bank", "10.2.0.0/16,10.3.0.0/16", "leaf-1");
    assertThat(connects(shop, BANK, 53)).isFalse();
    assertThat(connects(bank, SHOP, 53)).isFalse();
    awaitShown("status shop", "the peer has no endpoint for it");
    run(TRACE + 53).exitedWith(DROPPED);

    peer("bank", "shop", "10.1.0.0/16", "leaf-1");
    awaitConnection(shop, BANK);
    awaitConnection(bank, SHOP);
  }

  private void theRulesOfBothHold(Machine shop, Machine bank) throws IOException {
    bank.tell("serve", "22");
    assertThat(connects(shop, BANK, 22)).as("bank doesn't allow it").isFalse();
    commit("rule set bank web allow --from outside --to host --protocol tcp --ports 80");
    bank.tell("serve", "80");
    assertThat(connects(shop, BANK, 80)).as("shop doesn't allow it").isFalse();
    patiently(() -> assertThat(shop.tell("asks", BANK, "53", "8000")).isEqualTo("True"));

    patiently(
        () ->
            assertThat(run(TRACE + 53).out()).contains("leaf-2 (bank)", "be delivered at leaf-2"));
    Finished denied = run(TRACE + 22);
    denied.exitedWith(DROPPED);
    assertThat(denied.out()).contains("leaf-1 (bank)").containsPattern("shop: .* allows it");
  }

  /** Shop routes cafe's addresses to bank, and bank's rules let the outside reach anything. */
  private void theClientsOfAServiceStayApart(Machine shop, Machine cafe) throws IOException {
    peer("bank", "cafe", "10.3.0.0/16", "leaf-2");
    peer("cafe", "bank", "10.1.0.0/16,10.2.0.0/16", "leaf-2");
    awaitConnection(cafe, BANK);

    assertThat(connects(shop, CAFE, 53)).isFalse();
    assertThat(connects(cafe, SHOP, 53)).isFalse();
    assertThat(run("trace shop --from host --port 53 --to " + CAFE).out())
        .contains("Nothing passes from one peer to another");
  }

  /** Every question is answered through all of this, or the host fails. */
  private void nothingIsLostThroughCommitsAndAnUpgrade(TestLab own, Machine shop)
      throws IOException {
    shop.tell("talk", "53", BANK);
    for (int port = 1_000; port < 1_004; port++) {
      for (String tenant : List.of("shop", "bank")) {
        commit(
            "rule set %s more allow --from any --to any --protocol tcp --ports %d"
                .formatted(tenant, port));
      }
    }
    shop.tell("await", QUESTIONS);
    own.lab("fault --dir DIR {\"do\":\"upgradeAgents\",\"batch\":2}").succeeded();
    shop.tell("await", QUESTIONS);
    shop.tell("stop");

    commit("rule set bank cut deny --from shop --to any --first");
    assertThat(shop.tell("is answered"))
        .as("an open connection, after the peer's denial")
        .isEqualTo("False");
    commit("rule remove bank cut");
  }

  private void aGuardDropsWhatAPeerSendsIn(Machine shop, Machine cafe) throws IOException {
    run("guard add spam --tenants bank --from " + SHOP + " --timeout 2m").succeeded();

    assertThat(connects(shop, BANK, 53)).isFalse();
    assertThat(run(TRACE + 53).out()).contains("by the guard spam");
    awaitConnection(cafe, BANK);
    run("guard remove spam --timeout 2m").succeeded();
    awaitConnection(shop, BANK);
  }

  private void aTraceShowsNoStrangersRules(LabFile lab) throws IOException {
    Finished made = run("token create ana --role=operator --tenant=shop -o=json");
    Path secret =
        Files.writeString(
            folder.resolve("ana.token"),
            JsonFiles.MAPPER.readTree(made.out()).get("secret").asText());
    String words =
        "%s22 --controller=%s --ca=%s --token-file=%s"
            .formatted(TRACE, lab.controllers().getFirst().url(), lab.ca(), secret);

    assertThat(Finished.inProcess(words.split(" ")).out())
        .contains("Handed to the peer bank on leaf-1")
        .doesNotContain("(bank)", "would be delivered");
  }

  private void movingTakesACommitOfEachSide(Machine shop) throws IOException {
    peer("shop", "bank", "10.2.0.0/16", "leaf-2");
    assertThat(connects(shop, BANK, 53)).isFalse();

    peer("bank", "shop", "10.1.0.0/16", "leaf-2");
    awaitConnection(shop, BANK);
  }

  private void eitherSideEndsIt(Machine shop, Machine bank) throws IOException {
    commit("endpoint remove bank shop");

    assertThat(connects(shop, BANK, 53)).isFalse();
    assertThat(connects(bank, SHOP, 53)).isFalse();
  }

  private Machine boot(LabFile lab, String tenant, int number, String leaf) throws IOException {
    Path file =
        Files.writeString(folder.resolve(tenant + ".yaml"), FILE.formatted(tenant, number, leaf));
    commit("apply -f " + file);
    var machine = new Machine(lab, "52:54:00:00:00:0" + number, folder);
    BootingHostsIT.plug(lab, machine, leaf, 100 + number, tenant + "-id");
    patiently(
        () ->
            assertThat(run("switch show " + leaf).out()).containsPattern(tenant + "-id +\\d+ +up"));
    machine.tell("lease");
    machine.tell("serve", "53");
    return machine;
  }

  private void peer(String tenant, String peer, String addresses, String on) {
    commit(
        "endpoint set %s %s --peer %<s --address %s --switch %s --group outside"
            .formatted(tenant, peer, addresses, on));
  }

  private boolean connects(Machine from, String address, int port) throws IOException {
    return from.tell("connects", address, String.valueOf(port), String.valueOf(++ownPort))
        .equals("True");
  }

  private void awaitConnection(Machine from, String address) {
    patiently(() -> assertThat(connects(from, address, 53)).as(address).isTrue());
  }

  private void awaitShown(String command, String text) {
    patiently(() -> assertThat(run(command).out()).contains(text));
  }

  private static void patiently(ThrowingRunnable assertion) {
    await().atMost(Duration.ofMinutes(2)).untilAsserted(assertion);
  }

  private void commit(String words) {
    run(words + " --timeout 2m").succeeded();
  }

  private Finished run(String words) {
    var arguments = new ArrayList<>(List.of(words.split(" ")));
    arguments.add("--lab=" + folder.resolve("lab"));
    return Finished.inProcess(arguments.toArray(String[]::new));
  }
}
