package dev.hitless.controller.server.warmup;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.protobuf.ByteString;
import dev.hitless.controller.server.access.AuditLog;
import dev.hitless.controller.server.access.Permission;
import dev.hitless.controller.server.access.Tokens;
import dev.hitless.controller.server.api.AgreedTime;
import dev.hitless.controller.server.api.ApiMethod;
import dev.hitless.controller.server.api.ApiServer;
import dev.hitless.controller.server.api.CallExecutor;
import dev.hitless.controller.server.api.ProblemException;
import dev.hitless.trust.AdminToken;
import dev.hitless.trust.Credentials;
import dev.hitless.trust.Identity;
import dev.hitless.trust.PrivateFiles;
import dev.hitless.wire.api.CommitRequest;
import dev.hitless.wire.api.CommitStatus;
import dev.hitless.wire.api.OperatorGrpc;
import dev.hitless.wire.api.Role;
import dev.hitless.wire.api.TokenInfo;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.netty.NettyChannelBuilder;
import io.grpc.stub.MetadataUtils;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends commits through a throw-away API that has no controller behind it. The API's timers end
 * every wait for the core, but nothing ends the loading of the API's own code, which takes a
 * starved JVM seconds. So that is done before the real port opens.
 */
public final class ApiWarmUp {
  private static final Logger LOG = LoggerFactory.getLogger(ApiWarmUp.class);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(20);
  private static final String BODY = "{\"timeoutMs\": 20000, \"put\": {\"rules\": [{}]}}";
  private static final String UNKNOWN = "unknown";

  private final Credentials credentials;
  private final String token = UUID.randomUUID().toString();

  private ApiWarmUp(Credentials credentials) {
    this.credentials = credentials;
  }

  /**
   * Works in a folder that it deletes. A controller works without it, so a failure just ends it.
   */
  public static boolean run(Path folder, Credentials credentials) {
    try {
      clear(folder);
      try (var audit = new AuditLog(folder, "rehearsal")) {
        new ApiWarmUp(credentials).play(audit, new Tokens(new AdminToken(folder)));
      }
      clear(folder);
      return true;
    } catch (IOException | GeneralSecurityException | RuntimeException e) {
      LOG.warn("the API's warm-up was cut short: {}", e.toString());
      return false;
    }
  }

  static void clear(Path folder) throws IOException {
    PrivateFiles.createFolder(folder);
    try (var files = Files.walk(folder)) {
      for (Path file : files.sorted(Comparator.reverseOrder()).toList()) {
        Files.delete(file);
      }
    }
  }

  private void play(AuditLog audit, Tokens tokens) throws IOException, GeneralSecurityException {
    var settings = new TreeMap<String, ByteString>();
    settings.put(
        Tokens.keyOf(token), TokenInfo.newBuilder().setRole(Role.ADMIN).build().toByteString());
    // So the first call also takes the way of a token that is yet to be looked up.
    Runnable catchUp = () -> tokens.follow(settings);
    var callExecutor =
        new CallExecutor(
            Optional::empty,
            _ -> false,
            tokens,
            catchUp,
            audit,
            new AgreedTime(),
            new SimpleMeterRegistry());
    var commit =
        new ApiMethod<>(
            OperatorGrpc.getCommitMethod(),
            Permission.CHANGE_TENANT,
            (_, request) -> answer(request));
    var content =
        new ApiServer.Content(List.of(commit), callExecutor, Optional::empty, List::of, () -> "");
    InetAddress loopback = InetAddress.getLoopbackAddress();
    try (var server = new ApiServer(new InetSocketAddress(loopback, 0), credentials, content)) {
      var address = new InetSocketAddress(loopback, server.port());
      commitOverHttp(address, UNKNOWN, 503);
      commitOverHttp(address, "made", 200);
      commitOverGrpc(address);
    }
  }

  private static CommitStatus answer(CommitRequest request) {
    if (request.getTenant().equals(UNKNOWN)) {
      throw ProblemException.askElsewhere("this is a rehearsal");
    }
    return CommitStatus.getDefaultInstance();
  }

  private void commitOverHttp(InetSocketAddress address, String tenant, int status)
      throws IOException, GeneralSecurityException {
    SSLContext tls = SSLContext.getInstance("TLS");
    tls.init(null, new TrustManager[] {credentials.trusting(Identity.Kind.CONTROLLER)}, null);
    String request =
        String.join(
            "\r\n",
            "POST /v1/tenants/" + tenant + "/commits HTTP/1.1",
            "Host: localhost",
            "Authorization: Bearer " + token,
            "Content-Length: " + BODY.length(),
            "",
            BODY);
    try (Socket socket =
        tls.getSocketFactory().createSocket(address.getAddress(), address.getPort())) {
      socket.setSoTimeout((int) CALL_TIMEOUT.toMillis());
      socket.getOutputStream().write(request.getBytes(US_ASCII));
      String expected = "HTTP/1.1 " + status;
      String reply = new String(socket.getInputStream().readNBytes(expected.length()), US_ASCII);
      if (!reply.equals(expected)) {
        throw new IOException(reply);
      }
    }
  }

  private void commitOverGrpc(InetSocketAddress address) {
    var headers = new Metadata();
    headers.put(
        Metadata.Key.of("authorization", Metadata.ASCII_STRING_MARSHALLER), "Bearer " + token);
    ManagedChannel channel =
        NettyChannelBuilder.forAddress(address)
            .sslContext(credentials.forDialingControllers())
            .build();
    try {
      var _ =
          OperatorGrpc.newBlockingStub(channel)
              .withInterceptors(MetadataUtils.newAttachHeadersInterceptor(headers))
              .withDeadlineAfter(CALL_TIMEOUT)
              .commit(
                  CommitRequest.newBuilder()
                      .setTenant("made")
                      .setTimeoutMs((int) CALL_TIMEOUT.toMillis())
                      .build());
    } finally {
      channel.shutdownNow();
    }
  }
}
