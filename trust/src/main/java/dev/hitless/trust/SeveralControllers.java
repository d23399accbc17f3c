package dev.hitless.trust;

import java.io.IOException;
import java.security.cert.X509Certificate;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import org.bouncycastle.asn1.ASN1ObjectIdentifier;
import org.bouncycastle.asn1.DERIA5String;
import org.bouncycastle.cert.X509v3CertificateBuilder;

/**
 * A note in a controller's certificate that its cluster has others. An agent with one address and
 * an empty disk has nothing else to tell a thief from a cluster of one, and no thief can remove it.
 */
public final class SeveralControllers {
  /**
   * The extension for a comment, which all tools can read. No other certificate of ours has one.
   */
  private static final String COMMENT = "2.16.840.1.113730.1.13";

  private SeveralControllers() {}

  static void noteIn(X509v3CertificateBuilder draft) throws IOException {
    draft.addExtension(
        new ASN1ObjectIdentifier(COMMENT), false, new DERIA5String("one of several controllers"));
  }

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
