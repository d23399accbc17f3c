package dev.hitless.controller.server.node;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.util.JsonFormat;
import dev.hitless.wire.api.CommitRequest;
import dev.hitless.wire.api.GuardSpec;
import dev.hitless.wire.api.OperatorGrpc;
import dev.hitless.wire.api.PutFabricRequest;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.stub.ClientCalls;
import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpTimeoutException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.provider.MethodSource;

/** Any request, to a real controller. An input is a line that names the call, and then its body. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class ApiFuzzTest {
  /** A sound request may wait for an hour. Past this, only the controller's health is judged. */
  private static final Duration WAIT = Duration.ofMillis(300);

  /** These would dial made-up addresses, fill the disk or end the controller, as they should. */
  private static final Pattern SPARED = Pattern.compile("(?i)controller|handover|backup");

  private static final String HANDLER_FAILED = "this controller failed";
  private static final String COMMIT =
      """
      {"tenant": "acme", "timeoutMs": 200, "wait": "COMMITTED", "comment": "why", "replace": true,
       "put": {"attachments": [{"switch": "leaf-1", "port": 3, "vlan": 9, "mac": "02:00:00:00:00:01"}],
        "rules": [{"switch": "leaf-1", "priority": 1, "action": {"output": 3, "vlan": 9}},
         {"switch": "leaf-2", "priority": 100, "action": {"setDscp": 12, "output": 49},
          "match": {"inPort": 3, "ipSrc": "10.0.1.0/24", "ipDst": "10.0.2.7", "ipProto": 6,
                    "srcPort": 1024, "dstPort": 443, "dscp": 10}}]}}""";
  private static final String ROLLBACK =
      """
      {"tenant": "acme", "requestId": "r", "rollbackTo": 1, "baseVersion": 2, "validateOnly": true,
       "confirmWithinMs": 50}""";

  private static final String GUARD =
      """
      {"name": "smb", "tenants": ["acme"], "comment": "why", "expiresInSeconds": 60,
       "deny": [{"ipProto": 6, "ipDst": "10.0.0.0/8", "dstPortRange": {"first": 137, "last": 139}}]}""";

  private TestCluster cluster;
  private Channel channel;

  @BeforeAll
  void start(@TempDir Path folder) throws Exception {
    cluster = new TestCluster(folder, "c1");
    channel = cluster.grpc(0, cluster.api(0).token());
  }

  @AfterAll
  void stop() {
    assertStillCommits();
    cluster.close();
  }

  static Stream<byte[]> soundJson() {
    return Stream.of(
            "POST /v1/tenants/acme/commits\n" + COMMIT,
            "POST /v1/tenants/acme/commits\n" + ROLLBACK,
            "GET /v1/tenants/acme/commits/r\n",
            "GET /v1/tenants/acme?version=1&pageSize=1&pageToken=1.1\n",
            "GET /v1/tenants/acme/history?pageSize=1\n",
            "GET /v1/tenants/acme/diff?fromVersion=1&toVersion=2\n",
            "GET /v1/tenants?pageSize=1&pageToken=acme\n",
            "GET /v1/switches/leaf-1\n",
            "GET /v1/audit?limit=3\n",
            "POST /v1?x\n",
            "PUT /v1/fabric\n" + TestCluster.FABRIC,
            "POST /v1/fabric/edits\n{\"putSwitches\": [{\"id\": \"new\", \"capacity\": 9}]}",
            "POST /v1/switches/dead/evict\n{}",
            "POST /v1/tokens\n{\"name\": \"ci\", \"role\": \"OPERATOR\", \"tenants\": [\"acme\"]}",
            "POST /v1/guards\n" + GUARD,
            "GET /v1/guards\n",
            "DELETE /v1/guards/smb\n",
            "DELETE /v1/tokens/ci\n")
        .map(text -> text.getBytes(ISO_8859_1));
  }

  @MethodSource("soundJson")
  @FuzzTest
  void anyHttpRequestIsServedOrClearlyRefused(byte[] input) throws Exception {
    Rest api = cluster.api(0);
    List<String> parts = headAndBody(input);
    String[] head = parts.getFirst().split(" /", 2);
    HttpRequest request;
    try {
      request =
          HttpRequest.newBuilder(URI.create(api.base() + "/" + head[head.length - 1]))
              .method(head[0], HttpRequest.BodyPublishers.ofString(parts.getLast(), ISO_8859_1))
              .header("Authorization", "Bearer " + api.token())
              .timeout(WAIT)
              .build();
    } catch (IllegalArgumentException noHttp) {
      return;
    }
    if (!List.of("GET", "POST", "PUT", "DELETE").contains(request.method())
        || SPARED.matcher(request.uri().getPath()).find()) {
      return;
    }
    try {
      var reply = api.client().send(request, HttpResponse.BodyHandlers.ofString());
      if (reply.statusCode() != 200) {
        assertThat(reply.statusCode()).as(reply.body()).matches(s -> s < 500 || s == 503);
        assertThat(reply.body()).isNotBlank().doesNotContain(HANDLER_FAILED);
        if (request.uri().normalize().getRawPath().matches("/v1/[\\w/-]*")) {
          assertThat(reply.body()).contains("\"message\"");
        }
      }
    } catch (HttpTimeoutException waiting) {
      assertStillCommits();
    }
    assertThat(cluster.failures()).isEmpty();
  }

  static Stream<byte[]> soundProtobuf() throws InvalidProtocolBufferException {
    Stream<String> empty =
        OperatorGrpc.getServiceDescriptor().getMethods().stream()
            .map(method -> method.getBareMethodName() + "\n");
    return Stream.concat(
            Stream.of(
                "Commit\n" + binary(COMMIT, CommitRequest.newBuilder()),
                "Commit\n" + binary(ROLLBACK, CommitRequest.newBuilder()),
                "GetTenant\n\n\4acme",
                "AddGuard\n" + binary(GUARD, GuardSpec.newBuilder()),
                "RemoveGuard\n\n\3smb",
                "GetDiff\n\n\4acme",
                "PutFabric\n" + binary(TestCluster.FABRIC, PutFabricRequest.newBuilder())),
            empty.sorted())
        .map(text -> text.getBytes(ISO_8859_1));
  }

  @MethodSource("soundProtobuf")
  @FuzzTest
  void anyGrpcRequestIsServedOrClearlyRefused(byte[] input) {
    List<String> parts = headAndBody(input);
    if (!parts.getFirst().matches("\\w+") || SPARED.matcher(parts.getFirst()).find()) {
      return;
    }
    var method =
        MethodDescriptor.newBuilder(new RawBytes(), new RawBytes())
            .setType(MethodDescriptor.MethodType.UNARY)
            .setFullMethodName(OperatorGrpc.SERVICE_NAME + "/" + parts.getFirst())
            .build();
    try {
      var options = CallOptions.DEFAULT.withDeadlineAfter(WAIT.toMillis(), MILLISECONDS);
      ClientCalls.blockingUnaryCall(channel, method, options, parts.getLast().getBytes(ISO_8859_1));
    } catch (StatusRuntimeException refusal) {
      Status status = refusal.getStatus();
      assertThat(status.getCode()).as("%s", status).isNotEqualTo(Status.Code.UNKNOWN);
      assertThat(status.getDescription()).isNotBlank().doesNotContain(HANDLER_FAILED);
      if (status.getCode() == Status.Code.DEADLINE_EXCEEDED) {
        assertStillCommits();
      }
    }
    assertThat(cluster.failures()).isEmpty();
  }

  /** For a tenant that no input can have named and blocked. */
  private void assertStillCommits() {
    cluster.api(0).commit(UUID.randomUUID().toString(), "{}").ok();
  }

  private static List<String> headAndBody(byte[] input) {
    return List.of(new String(input, ISO_8859_1).split("\n", 2));
  }

  private static String binary(String json, Message.Builder request)
      throws InvalidProtocolBufferException {
    JsonFormat.parser().merge(json, request);
    return request.build().toByteString().toString(ISO_8859_1);
  }

  private static final class RawBytes implements MethodDescriptor.Marshaller<byte[]> {
    @Override
    public InputStream stream(byte[] bytes) {
      return new ByteArrayInputStream(bytes);
    }

    @Override
    public byte[] parse(InputStream answer) {
      return new byte[0];
    }
  }
}
