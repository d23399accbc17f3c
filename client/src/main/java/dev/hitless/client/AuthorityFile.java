package dev.hitless.client;

import io.grpc.util.AdvancedTlsX509TrustManager;
import io.grpc.util.CertificateUtils;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.concurrent.atomic.AtomicBoolean;
import javax.net.ssl.TrustManager;

/** Trusts the authorities in a file, which changes when the cluster's authority is replaced. */
final class AuthorityFile {
  private final AtomicBoolean isDoubted = new AtomicBoolean();
  private final Path file;
  private final AdvancedTlsX509TrustManager trust;

  AuthorityFile(Path file) {
    this.file = file;
    try {
      trust = AdvancedTlsX509TrustManager.newBuilder().build();
      read();
    } catch (IOException | GeneralSecurityException e) {
      throw new IllegalArgumentException("can't read the CA's certificate: " + e.getMessage(), e);
    }
  }

  TrustManager trust() {
    return trust;
  }

  /** A connection has failed, perhaps over a certificate from a new authority. Any thread. */
  void doubt() {
    isDoubted.set(true);
  }

  /** Reading takes a millisecond, and thousands of calls may fail with one connection. */
  void readIfDoubted() {
    if (!isDoubted.getAndSet(false)) {
      return;
    }
    try {
      read();
    } catch (IOException | GeneralSecurityException _) {
      // It may be half written. What was read before stays, and the next failure tries again.
    }
  }

  private void read() throws IOException, GeneralSecurityException {
    try (var in = Files.newInputStream(file)) {
      X509Certificate[] authorities = CertificateUtils.getX509Certificates(in);
      if (authorities.length == 0) {
        throw new CertificateException(file + " holds none");
      }
      trust.updateTrustCredentials(authorities);
    }
  }
}
