package dev.hitless.lab.deploy;

import dev.hitless.lab.LabException;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.Optional;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

/** Asks single controllers how they are, as a load balancer would. */
public final class Health {
  private static final Duration PATIENCE = Duration.ofSeconds(3);
  private static final int OK = 200;
  private static final String HAS_LEADER = "hitless_has_leader 1.0";

  private final HttpClient http;

  public Health(Path ca) {
    http =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .sslContext(trusting(ca))
            .connectTimeout(PATIENCE)
            .build();
  }

  public boolean isLive(String url) {
    return fetch(url + "/livez").isPresent();
  }

  public boolean isReady(String url) {
    return fetch(url + "/readyz").isPresent();
  }

  /**
   * A controller knows of a leader once it has caught up with the ledger, even while it warms up.
   */
  public boolean votes(String url) {
    return fetch(url + "/metrics").stream().flatMap(String::lines).anyMatch(HAS_LEADER::equals);
  }

  /**
   * Whether that controller is part of a cluster after being told to found one. A release before
   * 0.7.0 knows no such call, and founds a cluster by itself.
   */
  public boolean founds(String url, String adminToken) {
    var request =
        HttpRequest.newBuilder(URI.create(url + "/v1/cluster/init"))
            .header("Authorization", "Bearer " + adminToken)
            .header("Content-Type", "application/json")
            .POST(BodyPublishers.ofString("{}"))
            .timeout(PATIENCE)
            .build();
    return isReady(url) || send(request).isPresent();
  }

  /** The page, if it comes promptly and with status 200. */
  public Optional<String> fetch(String url) {
    return send(HttpRequest.newBuilder(URI.create(url)).timeout(PATIENCE).build());
  }

  private Optional<String> send(HttpRequest request) {
    return http.sendAsync(request, BodyHandlers.ofString())
        .thenApply(Optional::of)
        .exceptionally(_ -> Optional.empty())
        .join()
        .filter(page -> page.statusCode() == OK)
        .map(HttpResponse::body);
  }

  public static SSLContext trusting(Path ca) {
    try (InputStream pem = Files.newInputStream(ca)) {
      KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
      store.load(null, null);
      store.setCertificateEntry(
          "ca", CertificateFactory.getInstance("X.509").generateCertificate(pem));
      var trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
      trust.init(store);
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(null, trust.getTrustManagers(), null);
      return context;
    } catch (IOException | GeneralSecurityException e) {
      throw new LabException("can't trust " + ca, e);
    }
  }
}
