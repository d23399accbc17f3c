package dev.hitless.trust;

import java.io.IOException;
import java.net.Socket;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CRLReason;
import java.security.cert.CertificateException;
import java.security.cert.CertificateRevokedException;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509ExtendedTrustManager;
import javax.net.ssl.X509TrustManager;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Trusts the holders of one kind of identity from the authorities now in {@code ca.pem}. Host names
 * are not checked: members are known by their identities, and may be reached through any relay.
 */
final class IdentityTrustManager extends X509ExtendedTrustManager {
  private static final Logger LOG = LoggerFactory.getLogger(IdentityTrustManager.class);
  private static final Duration COMPLAINT_INTERVAL = Duration.ofSeconds(10);

  private long quietUntilNanos = System.nanoTime();
  private final ReloadingValue<X509TrustManager> authorities;
  private final Predicate<Identity> isWanted;
  private final String wanted;
  private final Revocations revocations;

  /**
   * @param wanted names that kind, for the error
   */
  IdentityTrustManager(
      Path folder, Predicate<Identity> isWanted, String wanted, Revocations revocations) {
    this.revocations = revocations;
    // Not through Authority, whose library is signed, and would be verified at every start.
    Path file = PemFiles.certificateFile(folder, PemFiles.AUTHORITY);
    authorities = new ReloadingValue<>(List.of(file), () -> load(file));
    this.isWanted = isWanted;
    this.wanted = wanted;
  }

  private static X509TrustManager load(Path file) {
    try {
      KeyStore anchors = KeyStore.getInstance(KeyStore.getDefaultType());
      anchors.load(null, null);
      for (X509Certificate authority : PemFiles.readCertificates(file)) {
        anchors.setCertificateEntry(authority.getSerialNumber().toString(), authority);
      }
      var factory = TrustManagerFactory.getInstance("PKIX");
      factory.init(anchors);
      return (X509TrustManager) factory.getTrustManagers()[0];
    } catch (IOException | GeneralSecurityException e) {
      throw new TrustException("can't use " + file, e);
    }
  }

  /** Anybody can show such a certificate, so it is said only now and then. */
  private synchronized void logIfExpired(X509Certificate leaf) {
    if (Expiry.of(leaf).isBefore(Instant.now()) && System.nanoTime() - quietUntilNanos >= 0) {
      quietUntilNanos = System.nanoTime() + COMPLAINT_INTERVAL.toNanos();
      LOG.warn(
          "refusing {}, whose certificate expired at {}. Renew it with hitless certs",
          Identity.of(leaf).map(Identity::toString).orElse("a stranger"),
          Expiry.of(leaf));
    }
  }

  private void requireAcceptable(X509Certificate leaf) throws CertificateException {
    if (Identity.of(leaf).filter(isWanted).isEmpty()) {
      throw new CertificateException(leaf.getSubjectX500Principal() + " is no " + wanted);
    }
    if (revocations.refuses(SerialNumber.of(leaf))) {
      throw new CertificateRevokedException(
          Date.from(Instant.now()), CRLReason.UNSPECIFIED, leaf.getIssuerX500Principal(), Map.of());
    }
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String type) throws CertificateException {
    logIfExpired(chain[0]);
    authorities.get().checkClientTrusted(chain, type);
    requireAcceptable(chain[0]);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String type) throws CertificateException {
    authorities.get().checkServerTrusted(chain, type);
    requireAcceptable(chain[0]);
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String type, Socket socket)
      throws CertificateException {
    checkClientTrusted(chain, type);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String type, Socket socket)
      throws CertificateException {
    checkServerTrusted(chain, type);
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String type, SSLEngine engine)
      throws CertificateException {
    checkClientTrusted(chain, type);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String type, SSLEngine engine)
      throws CertificateException {
    checkServerTrusted(chain, type);
  }

  @Override
  public X509Certificate[] getAcceptedIssuers() {
    return authorities.get().getAcceptedIssuers();
  }
}
