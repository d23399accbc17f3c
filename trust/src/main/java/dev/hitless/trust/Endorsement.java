package dev.hitless.trust;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.Signature;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.HexFormat;
import java.util.Optional;
import javax.net.ssl.X509KeyManager;
import javax.net.ssl.X509TrustManager;

/** A member's signed word, such as that a certificate was not revoked when it was shown a nonce. */
public final class Endorsement {
  /** For so long after a second controller's word, an agent obeys the one that it vouched for. */
  public static final Duration LEASE = Duration.ofSeconds(5);

  /** Who has given one, and with which certificate. */
  public record Signer(String name, SerialNumber certificate) {}

  private final byte[] certificates;
  private final byte[] signature;

  public Endorsement(byte[] certificates, byte[] signature) {
    this.certificates = certificates.clone();
    this.signature = signature.clone();
  }

  public static Endorsement of(SerialNumber subject, long nonce, X509KeyManager keys) {
    return of(notRevoked(subject, nonce), keys);
  }

  /** The words must not be mistakable for those of another purpose. */
  public static Endorsement of(String words, X509KeyManager keys) {
    try {
      String alias = keys.getServerAliases("EC", null)[0];
      var chain = new ByteArrayOutputStream();
      for (X509Certificate each : keys.getCertificateChain(alias)) {
        chain.writeBytes(each.getEncoded());
      }
      Signature signing = Signature.getInstance(Authority.SIGNATURE);
      signing.initSign(keys.getPrivateKey(alias));
      signing.update(statement(words));
      return new Endorsement(chain.toByteArray(), signing.sign());
    } catch (GeneralSecurityException e) {
      throw new TrustException("can't sign", e);
    }
  }

  public byte[] certificates() {
    return certificates.clone();
  }

  public byte[] signature() {
    return signature.clone();
  }

  /** Empty unless it is about those two, and by somebody who is trusted. */
  public Optional<Signer> signer(SerialNumber subject, long nonce, X509TrustManager trust) {
    return signer(notRevoked(subject, nonce), trust);
  }

  public Optional<Signer> signer(String words, X509TrustManager trust) {
    try {
      X509Certificate[] chain =
          CertificateFactory.getInstance("X.509")
              .generateCertificates(new ByteArrayInputStream(certificates))
              .toArray(X509Certificate[]::new);
      if (chain.length == 0) {
        return Optional.empty();
      }
      trust.checkClientTrusted(chain, "EC");
      Signature checking = Signature.getInstance(Authority.SIGNATURE);
      checking.initVerify(chain[0].getPublicKey());
      checking.update(statement(words));
      return checking.verify(signature)
          ? Identity.of(chain[0]).map(who -> new Signer(who.name(), SerialNumber.of(chain[0])))
          : Optional.empty();
    } catch (GeneralSecurityException _) {
      return Optional.empty();
    }
  }

  private static String notRevoked(SerialNumber subject, long nonce) {
    return subject + " is not revoked at " + nonce;
  }

  /** The words for many nonces at once, which a hub has gathered. */
  public static String notRevokedAtAll(SerialNumber subject, byte[] noncesDigest) {
    return subject + " is not revoked at each of " + HexFormat.of().formatHex(noncesDigest);
  }

  /** Nothing that TLS has the same key sign begins so. */
  private static byte[] statement(String words) {
    return ("hitless: " + words).getBytes(StandardCharsets.US_ASCII);
  }
}
