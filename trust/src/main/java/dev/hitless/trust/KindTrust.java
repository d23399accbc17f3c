package dev.hitless.trust;

import java.io.IOException;
import java.net.Socket;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.List;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509ExtendedTrustManager;
import javax.net.ssl.X509TrustManager;

/**
 * Trusts the holders of one kind of identity from the authorities now in {@code ca.pem}. Host names
 * are not checked: members are known by their identities, and may be reached through any relay.
 */
final class KindTrust extends X509ExtendedTrustManager {
  private final Reloading<X509TrustManager> authorities;
  private final Identity.Kind kind;

  KindTrust(Path folder, Identity.Kind kind) {
    Path file = Authority.certificateFile(folder);
    authorities = new Reloading<>(List.of(file), () -> load(file));
    this.kind = kind;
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

  private void requireKind(X509Certificate leaf) throws CertificateException {
    if (Identity.of(leaf).filter(identity -> identity.kind() == kind).isEmpty()) {
      throw new CertificateException(leaf.getSubjectX500Principal() + " is no " + kind);
    }
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String type) throws CertificateException {
    authorities.get().checkClientTrusted(chain, type);
    requireKind(chain[0]);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String type) throws CertificateException {
    authorities.get().checkServerTrusted(chain, type);
    requireKind(chain[0]);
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
