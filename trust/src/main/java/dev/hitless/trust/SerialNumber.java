package dev.hitless.trust;

import java.math.BigInteger;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.util.regex.Pattern;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;

/** Names one certificate, among all that were ever issued to the same holder. */
public record SerialNumber(BigInteger value) {
  private static final Pattern TEXT = Pattern.compile("[0-9a-fA-F]{1,40}");

  /** Reads hexadecimal digits, as OpenSSL prints them, with or without colons. */
  public static SerialNumber parse(String text) {
    String digits = text.replace(":", "");
    if (!TEXT.matcher(digits).matches()) {
      throw new IllegalArgumentException(
          "a serial number is up to 40 hexadecimal digits, and \"%.60s\" is not".formatted(text));
    }
    return new SerialNumber(new BigInteger(digits, 16));
  }

  /** Of the certificate in a PEM file. */
  public static SerialNumber read(Path file) {
    return of(PemFiles.readCertificates(file).getFirst());
  }

  public static SerialNumber of(X509Certificate certificate) {
    return new SerialNumber(certificate.getSerialNumber());
  }

  /** The other end of a finished handshake that required a certificate. */
  public static SerialNumber ofPeer(SSLSession session) {
    try {
      return of((X509Certificate) session.getPeerCertificates()[0]);
    } catch (SSLPeerUnverifiedException e) {
      throw new TrustException("the peer has shown no certificate", e);
    }
  }

  @Override
  public String toString() {
    return "%032x".formatted(value);
  }
}
