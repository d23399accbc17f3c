package dev.hitless.controller.server.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.Descriptors;
import com.google.protobuf.Message;
import dev.hitless.protocol.Problems;
import dev.hitless.trust.Secrets;
import dev.hitless.wire.api.OperatorGrpc;
import dev.hitless.wire.api.Problem;
import dev.hitless.wire.api.QueueRequest;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.MethodDescriptor;
import io.grpc.stub.ClientCalls;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class AccessTest {
  private static final String OPEN = "Ping";
  private static final String GENERAL =
      OPEN
          + " ListTenants ListQueue Watch GetFabric GetSwitch ListTurnedAway ListSwitches ListLinks ListGuards GetCluster GetActivity";
  private static final String READING = GENERAL + " GetCommit GetTenant GetHistory GetDiff";

  private final Map<String, String> secrets = new HashMap<>(Map.of("none", "", "forged", "x"));
  private TestCluster cluster;
  private Rest admin;

  @BeforeAll
  void start(@TempDir Path folder) throws Exception {
    cluster = new TestCluster(folder, "c1", "c2");
    admin = cluster.api(0);

    issue("viewer", "'role': 'VIEWER'");
    issue("own", "'role': 'OPERATOR', 'tenants': ['x', 'acme-*']");
    issue("foreign", "'role': 'OPERATOR', 'tenants': ['acme', 'acme-we', 'beta*']");
    issue("root", "'role': 'ADMIN'");
    admin.commit("acme-web", "{}").ok();
  }

  private String issue(String name, String fields) {
    JsonNode token =
        admin.send("POST", "/v1/tokens", "{'name': '" + name + "', " + fields + "}").ok();
    secrets.put(name, token.get("secret").asText());
    return token.get("secret").asText();
  }

  @AfterAll
  void stop() {
    cluster.close();
  }

  @Test
  void anOperatorAddsAttachmentsOnlyAtItsPorts() {
    String ports = "'ports': ['leaf-1:3-4', 'leaf-*:7:100-199', 'leaf-1:8:untagged']";
    Rest fenced = admin.as(issue("fenced", "'role': 'OPERATOR', 'tenants': ['fenced'], " + ports));
    String at = "{'put': {'attachments': [{'switch': 'leaf-1', 'port': %d, %s}]}}";

    fenced.commit("fenced", at.formatted(4, "'vlan': 5")).ok();
    fenced.commit("fenced", at.formatted(7, "'vlan': 199")).ok();
    for (String other :
        List.of(
            at.formatted(5, "'vlan': 5"),
            at.formatted(7, "'vlan': 200"),
            at.formatted(8, "'vlan': 5"),
            at.formatted(4, "'vlan': 5").replace("leaf-1", "leaf-2"))) {
      assertThat(fenced.commit("fenced", other).problem(400, "INVALID"))
          .contains("ports of the token fenced");
    }

    admin.commit("fenced", at.formatted(5, "'vlan': 5")).ok();
    fenced.commit("fenced", at.formatted(5, "'vlan': 5, 'mac': '02:00:00:00:00:09'")).ok();
    fenced.commit("fenced", "{'rollbackTo': 2}").ok();
    fenced.commit("fenced", "{'rollbackTo': 3}").problem(400, "INVALID");
    admin.send("DELETE", "/v1/tokens/fenced", "").ok();
    secrets.remove("fenced");
  }

  @ParameterizedTest
  @ValueSource(strings = {"leaf-1", "leaf-1:0", "leaf-1:9-3", "leaf-1:1:4095", "a*b:1", ":1"})
  void portsThatMakeNoSenseAreRefused(String ports) {
    String token = "{'name': 'odd', 'role': 'OPERATOR', 'tenants': ['x'], 'ports': ['%s']}";

    admin.send("POST", "/v1/tokens", token.formatted(ports)).problem(400, "INVALID");
  }

  @Test
  void onlyAnAdministratorsCommitIsolatesSwitches() {
    Rest own = admin.as(secrets.getOrDefault("own", ""));

    assertThat(own.commit("acme-web", "{'isolateSilent': true}").problem(403, "FORBIDDEN"))
        .contains("admin token");
    admin.commit("other", "{'isolateSilent': true}").ok();
  }

  @Test
  void anOperatorSeesTheGuardsOfItsTenantsAndLiftsNone() {
    admin.commit("other", "{}").ok();
    admin
        .send(
            "POST",
            "/v1/guards",
            "{'name': 'both', 'deny': [{}], 'tenants': ['acme-web', 'other']}")
        .ok();
    Rest own = admin.as(secrets.getOrDefault("own", ""));

    assertThat(own.send("DELETE", "/v1/guards/both", "").status()).isEqualTo(403);
    assertThat(own.get("/v1/guards").text()).contains("both", "acme-web").doesNotContain("other");
    assertThat(admin.as(secrets.getOrDefault("foreign", "")).get("/v1/guards").text())
        .doesNotContain("both");
    assertThat(
            admin.send("POST", "/v1/guards", "{'name': 'both', 'deny': [{'ipProto': 6}]}").status())
        .isEqualTo(409);
    admin.send("DELETE", "/v1/guards/both", "").ok();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          'deny': []                                        | number of matches
          'deny': [{}]                                      | every packet of every tenant
          'deny': [{'ipProto': 6}, {'dstPort': 445}]        | deny[1]: dstPort needs ipProto
          'deny': [{'inPort': 1}]                           | match inPort
          'deny': [{}], 'tenants': ['acme-wbe']             | no tenant acme-wbe
          'deny': [{}], 'tenants': ['acme-*']               | no pattern
          'deny': [{'ipProto': 6}], 'expiresInSeconds': 0   | expiresInSeconds is 0
          'deny': [{'ipProto': 6, 'srcPortRange': {'first': 1, 'last': 65534}, 'dstPortRange': {'first': 1, 'last': 65534}}] | more than 800 entries
          """)
  void aBadGuardIsRefused(String fields, String why) {
    assertThat(admin.send("POST", "/v1/guards", "{'name': 'bad', " + fields + "}").text())
        .contains(why);
    assertThat(admin.get("/v1/guards").ok().get("guards")).isEmpty();
  }

  static Stream<Arguments> allowedCalls() {
    String all =
        String.join(
            " ",
            OperatorGrpc.getServiceDescriptor().getMethods().stream()
                .map(MethodDescriptor::getBareMethodName)
                .toList());
    return Stream.of(
        Arguments.of("none", 401, OPEN),
        Arguments.of("forged", 401, OPEN),
        Arguments.of("foreign", 403, GENERAL + " CancelQueued"),
        Arguments.of("viewer", 403, READING),
        Arguments.of("own", 403, READING + " Commit CancelCommit CancelQueued"),
        Arguments.of("root", 403, all));
  }

  /** The calls are taken from the served description, so none can be left out. */
  @ParameterizedTest
  @MethodSource("allowedCalls")
  void eachRoleMayMakeExactlyItsCallsOverHttp(String token, int denial, String ofGrpc) {
    // Whoever may commit may use the short forms too.
    String calls =
        ofGrpc.replaceFirst(
            "\\bCommit\\b",
            "Commit SetEndpoint RemoveEndpoint SetSubnet RemoveSubnet SetGroup RemoveGroup SetRule RemoveRule");
    Rest caller = cluster.api(1).as(secrets.getOrDefault(token, ""));
    var allowed = new TreeSet<String>();
    for (var path : admin.get("/openapi.json").ok().get("paths").properties()) {
      for (var operation : path.getValue().properties()) {
        String method = operation.getKey().toUpperCase(Locale.ROOT);
        String body = path.getKey().equals("/v1/fabric") ? "{'revision': 0}" : "{}";
        Rest.Reply reply =
            caller.send(
                method,
                path.getKey().replaceAll("\\{\\w+}", "acme-web"),
                method.startsWith("P") ? body : "");
        assertThat(reply.status()).as(reply.text()).isLessThan(500);
        if (reply.status() != denial) {
          allowed.add(operation.getValue().get("operationId").asText());
        }
      }
    }
    assertThat(allowed).containsExactlyInAnyOrder(calls.split(" "));
  }

  @ParameterizedTest
  @MethodSource("allowedCalls")
  void eachRoleMayMakeExactlyItsCallsOverGrpc(String token, int denial, String calls) {
    Channel caller = cluster.grpc(1, secrets.getOrDefault(token, ""));
    Problem.Reason denied =
        denial == 401 ? Problem.Reason.UNAUTHENTICATED : Problem.Reason.FORBIDDEN;
    var allowed = new TreeSet<String>();
    for (MethodDescriptor<?, ?> method : OperatorGrpc.getServiceDescriptor().getMethods()) {
      String outcome =
          await()
              .pollDelay(Duration.ZERO)
              .atMost(TestCluster.PATIENCE)
              .until(() -> outcome(caller, method), each -> !each.equals("UNKNOWN"));
      if (!outcome.equals(denied.name())) {
        allowed.add(method.getBareMethodName());
      }
    }
    assertThat(allowed).containsExactlyInAnyOrder(calls.split(" "));
  }

  @SuppressWarnings("unchecked")
  private static <Q> String outcome(Channel channel, MethodDescriptor<Q, ?> method) {
    var marshaller = (MethodDescriptor.PrototypeMarshaller<Message>) method.getRequestMarshaller();
    Message.Builder request = Objects.requireNonNull(marshaller.getMessagePrototype()).toBuilder();
    for (Descriptors.FieldDescriptor field : request.getDescriptorForType().getFields()) {
      switch (field.getName()) {
        // Over HTTP, too, only a tenant in the path is filled in.
        case "tenant" ->
            request.setField(field, request instanceof QueueRequest.Builder ? "" : "acme-web");
        case "revision" -> request.setField(field, 0);
        default -> {}
      }
    }
    Throwable failure =
        catchThrowable(
            () ->
                ClientCalls.blockingUnaryCall(
                    channel, method, CallOptions.DEFAULT, (Q) request.build()));
    return failure == null ? "OK" : Problems.in(failure).orElseThrow().getReason().name();
  }

  @Test
  void operatorSeesNoOtherTenantInAnyList() {
    admin.commit("beta-1", "{}").ok();
    admin
        .commit(
            "hidden",
            "{'put': {'rules': [{'switch': 'leaf-1', 'priority': 1, 'action': {'drop': true}}]}}")
        .ok();
    Rest operator = admin.as(secrets.getOrDefault("foreign", ""));
    for (String path : Set.of("/v1/tenants", "/v1/watch", "/v1/switches/leaf-1")) {
      assertThat(admin.get(path).text()).contains("hidden");
      assertThat(operator.get(path).ok().toString()).doesNotContain("hidden");
    }
    assertThat(operator.get("/v1/tenants").ok().findValuesAsText("tenant"))
        .containsExactly("beta-1");
  }

  @Test
  void revokedTokenIsDeniedEverywhereAndTheTrailShowsIt() {
    String secret = issue("leaver", "'role': 'OPERATOR', 'tenants': ['gamma']");
    Rest leaver = cluster.api(1).as(secret);
    leaver.commit("gamma", "{'requestId': 'last'}").ok();
    leaver.commit("delta", "{'requestId': 'reach'}").problem(403, "FORBIDDEN");
    admin.send("DELETE", "/v1/tokens/leaver", "").ok();
    await().atMost(TestCluster.PATIENCE).until(() -> leaver.get("/v1/cluster").status() == 401);

    await()
        .atMost(TestCluster.PATIENCE)
        .untilAsserted(
            () ->
                assertThat(admin.get("/v1/audit?limit=1000").ok().get("entries"))
                    .map(
                        entry ->
                            String.join(
                                "|",
                                Stream.of("controller", "actor", "call", "subject", "outcome")
                                    .map(field -> entry.get(field).asText())
                                    .toList()))
                    .containsSubsequence(
                        "c2||GetCluster||UNAUTHENTICATED",
                        "c2|leaver|Commit|delta reach|FORBIDDEN",
                        "c2|leaver|Commit|gamma last|OK",
                        "c1|admin|CreateToken|leaver|OK")
                    .contains("c1|admin|RevokeToken|leaver|OK"));
    assertThat(admin.get("/v1/audit?limit=1000").text() + admin.get("/v1/tokens").text())
        .doesNotContain(secret);
  }

  @Test
  void ledgerHoldsATokensHashAndNotItsSecret() {
    String secret = issue("hashed", "'role': 'VIEWER'");

    var stored = new StringBuilder();
    cluster
        .node(0)
        .parts
        .coreQueries()
        .peek(core -> core.ledger().settings())
        .forEach((key, value) -> stored.append(key).append(value.toStringUtf8()));

    assertThat(stored).contains(Secrets.hash(secret)).doesNotContain(secret);
  }
}
