package dev.hitless.trust;

import java.security.cert.X509Certificate;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;

/**
 * A note in a controller's certificate that its cluster has others. An agent with one address and
 * an empty disk has nothing else to tell a thief from a cluster of one, and no thief can remove it.
 * {@link Authority} writes it, since an agent would take 0.1 s to load the library for that.
 */
public final class SeveralControllers {
  /**
   * The extension for a comment, which all tools can read. No other certificate of ours has one.
   */
  static final String COMMENT = "2.16.840.1.113730.1.13";

  private SeveralControllers() {}

  static boolean areNotedIn(X509Certificate certificate) {
    return certificate.getExtensionValue(COMMENT) != null;
  }

  /** Of the other end of a finished handshake. */
  public static boolean areNotedByPeerOf(SSLSession session) {
    try {
      return areNotedIn((X509Certificate) session.getPeerCertificates()[0]);
    } catch (SSLPeerUnverifiedException e) {
      throw new TrustException("the other end has shown no certificate", e);
    }
  }
}
