package dev.hitless.controller.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.hitless.protocol.Edits;
import dev.hitless.trust.AdminToken;
import dev.hitless.wire.api.CommitRequest;
import dev.hitless.wire.api.OperatorGrpc;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Edits of a network file, as a plain client sees them through two different controllers. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class EditApiTest {
  private TestCluster cluster;
  private Rest one;
  private Rest other;

  @BeforeAll
  void start(@TempDir Path folder) throws Exception {
    cluster = new TestCluster(folder, "c1", "c2");
    one = cluster.api(0);
    other = cluster.api(1);
    create("strict");
    one.send("PUT", "/v1/tenants/strict/subnets/main", "{'prefix': '10.0.0.0/16', 'dhcp': true}")
        .ok();
  }

  @AfterAll
  void stop() {
    cluster.assertUnharmed();
    cluster.close();
  }

  private void create(String tenant) {
    one.commit(tenant, "{'network': '{tenant: %s, endpoints: {}}'}".formatted(tenant)).ok();
  }

  private static String machine(int port, int vlan) {
    return "{'switch': 'leaf-1', 'port': %d, 'vlan': %d, 'mac': '52:54:00:00:00:01', 'address': '10.0.1.%2$d'}"
        .formatted(port, vlan);
  }

  private String sourceOf(String tenant) {
    return other.get("/v1/tenants/" + tenant).ok().get("source").asText();
  }

  @Test
  void anEarlierVersionsTextKeepsTheLaterMachinesWhateverItsBase() {
    create("aged");
    one.send("PUT", "/v1/tenants/aged/endpoints/vm-1", machine(7, 101)).ok();
    one.send("PUT", "/v1/tenants/aged/endpoints/vm-2", machine(7, 102)).ok();
    String earlier = one.get("/v1/tenants/aged?version=2").ok().get("source").asText();

    commitFile("aged", earlier, 3);
    assertThat(sourceOf("aged")).contains("vm-1", "vm-2").doesNotContain("earlier version");

    commitFile("aged", sourceOf("aged").replaceAll("(?m)^.*vm-2.*\\R", ""), 4);
    assertThat(sourceOf("aged")).contains("vm-1").doesNotContain("10.0.1.102");
  }

  private void commitFile(String tenant, String text, int base) {
    var request =
        CommitRequest.newBuilder().setTenant(tenant).setNetwork(text).setBaseVersion(base);
    var operator =
        OperatorGrpc.newBlockingStub(cluster.grpc(0, AdminToken.read(cluster.certificates())));
    assertThat(operator.commit(request.setTimeoutMs(60_000).build()).getVersion())
        .isEqualTo(base + 1);
  }

  @Test
  void twentyCallersLoseNothing() throws Exception {
    create("busy");
    try (var callers = Executors.newVirtualThreadPerTaskExecutor()) {
      List<Future<JsonNode>> answers =
          IntStream.rangeClosed(1, 20)
              .mapToObj(
                  number ->
                      callers.submit(
                          () ->
                              (number % 2 == 0 ? one : other)
                                  .under("boot-" + number)
                                  .send(
                                      "PUT",
                                      "/v1/tenants/busy/endpoints/vm-"
                                          + number
                                          + "?timeoutMs=60000",
                                      machine(1, number))
                                  .ok()))
              .toList();
      for (Future<JsonNode> each : answers) {
        assertThat(each.get().get("state").asText()).isEqualTo("IN_FORCE");
      }
    }
    JsonNode tenant = one.get("/v1/tenants/busy").ok();
    assertThat(tenant.get("version").asInt()).isEqualTo(21);
    assertThat(tenant.get("attachments")).hasSize(20);
  }

  @Test
  void aReadWithTheNetworkFindsTheFileBehindABlockAndCallsNoUnreportedInterfaceUp() {
    create("kept");
    String machine =
        "{'switch': 'leaf-1', 'interface': 'vm-id', 'mac': '52:54:00:00:00:01', 'address': '10.0.1.1'}";
    one.send("PUT", "/v1/tenants/kept/endpoints/vm", machine).ok();
    String file = sourceOf("kept");
    one.commit(
            "kept",
            "{'put': {'rules': [{'switch': 'leaf-1', 'priority': 3000, 'match': {'ipSrc': '10.9.0.0/16'}, 'action': {'drop': true}}]}}")
        .ok();

    String path = "/v1/tenants/kept?withNetwork=true";
    JsonNode blocked = other.get(path).ok();
    assertThat(blocked.get("network").asText()).isEqualTo(file).contains("vm-id");
    assertThat(blocked.path("upInterfaces")).isEmpty();
    assertThat(other.get(path + "&version=1").ok().get("network").asText()).doesNotContain("vm-id");
    one.commit("kept", "{'deleteTenant': true}").ok();
    assertThat(other.get(path).ok().get("network").asText()).isEmpty();
  }

  @Test
  void aRepeatInAnyEncodingGetsTheFirstAnswerAndAddsNothing() {
    create("twice");
    String path = "/v1/tenants/twice/endpoints/vm";
    assertThat(one.under("a").send("PUT", path, machine(2, 1)).ok().get("version").asInt())
        .isEqualTo(2);
    one.send("DELETE", path, "").ok();

    var item =
        Map.of(
            "vlan",
            1,
            "port",
            2,
            "switch",
            "leaf-1",
            "address",
            "10.0.1.1",
            "mac",
            "52:54:00:00:00:01");
    var again =
        CommitRequest.newBuilder()
            .setTenant("twice")
            .setRequestId("a")
            .setEdit(Edits.setting("endpoints", "vm", item));
    assertThat(
            OperatorGrpc.newBlockingStub(cluster.grpc(1, one.token()))
                .commit(again.build())
                .getVersion())
        .isEqualTo(2);
    other.under("a").send("DELETE", path, "").problem(409, "REQUEST_ID_REUSED");
    assertThat(other.get("/v1/tenants/twice/commits/a").ok().get("version").asInt()).isEqualTo(2);
    assertThat(sourceOf("twice")).doesNotContain("vm");
    assertThat(one.get("/v1/tenants/twice/history").text())
        .contains("set endpoint vm", "remove endpoint vm");
  }

  @Test
  void subnetsGroupsAndRulesAreEditedAlike() {
    create("all");
    one.send(
            "PUT",
            "/v1/tenants/all/subnets/main",
            "{'prefix': '10.0.0.0/16', 'dhcp': {'mtu': 1400}}")
        .ok();
    one.send("PUT", "/v1/tenants/all/groups/web", "['vm-*']").ok();
    one.send("PUT", "/v1/tenants/all/rules/open", "{'allow': {'from': 'web', 'to': 'web'}}").ok();
    one.commit(
            "all",
            "{'edit': {'endpoints': {'vm-1': %s}, 'rules': {'shut': {'deny': {'from': 'any', 'to': 'web', 'protocol': 'tcp', 'ports': [25]}, 'before': 'open'}}}}"
                .formatted(machine(3, 1)))
        .ok();

    assertThat(sourceOf("all"))
        .containsSubsequence("name: shut", "name: open")
        .contains("mtu: 1400", "web: [vm-*]");
    assertThat(one.send("DELETE", "/v1/tenants/all/groups/web", "").problem(400, "INVALID"))
        .contains("no such group");
    one.send("DELETE", "/v1/tenants/all/rules/shut", "").ok();
    assertThat(sourceOf("all")).doesNotContain("shut");
  }

  @Test
  void aTokenEditsOnlyItsTenantsAndAtItsPorts() {
    create("ported");
    String token =
        "{'name': 'nova', 'role': 'OPERATOR', 'tenants': ['ported'], 'ports': ['leaf-1:4']}";
    Rest nova = other.as(one.send("POST", "/v1/tokens", token).ok().get("secret").asText());

    nova.send("PUT", "/v1/tenants/ported/endpoints/vm", machine(4, 1)).ok();
    assertThat(
            nova.send("PUT", "/v1/tenants/ported/endpoints/vm", machine(5, 1))
                .problem(400, "INVALID"))
        .contains("not at one of the ports of the token nova");
    nova.send("DELETE", "/v1/tenants/strict/endpoints/vm", "").problem(403, "FORBIDDEN");
    nova.send("DELETE", "/v1/tenants/ported/endpoints/vm?tenant=strict", "")
        .problem(400, "INVALID");
    other
        .as(cluster.issueToken("reader", "VIEWER"))
        .send("DELETE", "/v1/tenants/ported/endpoints/vm", "")
        .problem(403, "FORBIDDEN");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          endpoints/vm      |                                                                                   | must be a JSON object
          endpoints/vm      | null                                                                              | must be a JSON object
          endpoints/vm      | []                                                                                | needs keys with values
          endpoints/vm      | {}                                                                                | vm has no switch
          endpoints/vm      | {'switch': 'leaf-1', 'prot': 6}                                                   | Did you mean port?
          endpoints/vm      | {'switch': 'leaf-1', 'port': 6, 'port': 7}                                        | port is given twice
          endpoints/vm      | {'switch': 'leaf-1', 'port': 6.5}                                                 | port is 6.5
          endpoints/vm      | {'switch': 'leaf-1\\nrules: []', 'port': 6}                                       | leaf-1
          endpoints/vm      | {'a': [[[[[[[[[[[[1]]]]]]]]]]]]}                                                  | nested too deeply
          endpoints/vm      | {'switch': 'leaf-9', 'port': 6, 'vlan': 1, 'address': '10.0.1.1'}                 | has no switch leaf-9
          endpoints/vm      | {'switch': 'leaf-1', 'port': 6, 'mac': '01:00:5e:00:00:01', 'address': '10.0.1.1'} | multicast
          endpoints/vm      | {'switch': 'leaf-1', 'port': 6, 'vlan': 1, 'address': '10.9.1.1'}                 | in none of the subnets
          endpoints/any     | {'switch': 'leaf-1', 'port': 6, 'vlan': 1, 'address': '10.0.1.1'}                 | no endpoint can be called
          endpoints/a%20b   | {'switch': 'leaf-1', 'port': 6, 'vlan': 1, 'address': '10.0.1.1'}                 | no endpoint can be called
          subnets/more      | {'prefix': '10.1.0.0/16', 'dhcp': null}                                           | dhcp is empty
          subnets/more      | {'prefix': '10.0.1.0/24'}                                                         | shares addresses with main
          rules/r           | {'allow': {'from': 'nobody', 'to': 'any'}}                                        | no endpoint nobody
          rules/r           | {'allow': {'from': 'any', 'to': 'any'}, 'before': 'none'}                         | no rule none
          rules/r           | {}                                                                                | one allow or one deny
          rules/r?replace=true | {'allow': {'from': 'any', 'to': 'any'}}                                        | Leave those out
          """)
  void badInputIsRefusedClearlyAndChangesNothing(String item, String body, String complaint) {
    Rest.Reply reply = one.send("PUT", "/v1/tenants/strict/" + item, body == null ? "" : body);

    assertThat(reply.problem(400, "INVALID")).contains(complaint).doesNotContain("bug");
    assertThat(other.get("/v1/tenants/strict").ok().get("version").asInt()).isEqualTo(2);
  }

  @Test
  void aMistypedTenantIsNotMade() {
    assertThat(
            one.send("PUT", "/v1/tenants/shpo/endpoints/vm", machine(7, 1)).problem(400, "INVALID"))
        .contains("has no network file to edit");
    one.get("/v1/tenants/shpo").problem(404, "NOT_FOUND");
  }
}
