package dev.hitless.trust;

import java.security.cert.X509Certificate;
import java.time.Instant;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;

/** When a certificate ends. */
public final class Expiry {
  private Expiry() {}

  static Instant of(X509Certificate certificate) {
    return certificate.getNotAfter().toInstant();
  }

  /** Of the other end of a finished handshake that required a certificate. */
  public static Instant ofPeer(SSLSession session) {
    try {
      return of((X509Certificate) session.getPeerCertificates()[0]);
    } catch (SSLPeerUnverifiedException e) {
      throw new TrustException("the peer has shown no certificate", e);
    }
  }
}
