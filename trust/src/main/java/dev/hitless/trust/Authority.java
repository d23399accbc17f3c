package dev.hitless.trust;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.Date;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.ASN1ObjectIdentifier;
import org.bouncycastle.asn1.DERIA5String;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;

/**
 * The cluster's certificate authority. It writes {@code NAME.pem} and {@code NAME.key} into the
 * folder that holds {@code ca.pem} and {@code ca.key}; issuing a name again renews it.
 */
public final class Authority {
  public static final int DEFAULT_DAYS = 365;

  static final String SIGNATURE = "SHA256withECDSA";

  private static final Duration OWN_LIFETIME = Duration.ofDays(3650);

  /** So that a host whose clock is behind can still connect, and be told. */
  private static final Duration CLOCK_SKEW = Duration.ofDays(7);

  private static final List<String> LOOPBACK = List.of("localhost", "127.0.0.1", "::1");
  private static final SecureRandom RANDOM = new SecureRandom();

  private final Path folder;
  private final X509Certificate certificate;
  private final PrivateKey key;
  private final Duration lifetime;

  private Authority(Path folder, Duration lifetime) {
    this.folder = folder;
    this.lifetime = lifetime;
    List<X509Certificate> authorities = PemFiles.readCertificates(certificateFile(folder));
    Path keyFile = PemFiles.keyFile(folder, PemFiles.AUTHORITY);
    key = PemFiles.readKey(keyFile);
    certificate =
        authorities.stream()
            .filter(each -> RotatingKeys.belongTogether(each, key))
            .findFirst()
            .orElseThrow(
                () ->
                    new TrustException(
                        "%s is not the key of any authority in %s. If the authority was replaced, use the new one's folder"
                            .formatted(keyFile, certificateFile(folder))));
  }

  /** The folder's authority. If it has none, this makes one, and the first admin token with it. */
  public static Authority in(Path folder) {
    return in(folder, Duration.ofDays(DEFAULT_DAYS));
  }

  public static Authority in(Path folder, Duration lifetime) {
    if (!Files.exists(certificateFile(folder))) {
      found(folder);
      AdminToken.create(folder);
    }
    return new Authority(folder, lifetime);
  }

  /** What clients of the API must trust. */
  public static Path certificateFile(Path folder) {
    return PemFiles.certificateFile(folder, PemFiles.AUTHORITY);
  }

  /** The certificate is good for its name, for loopback, and for these host names or addresses. */
  public void issueController(String name, Collection<String> hosts) {
    issueController(name, hosts, false);
  }

  /** Likewise. {@link SeveralControllers} says what the certificate of one of several is for. */
  public void issueController(String name, Collection<String> hosts, boolean isOneOfSeveral) {
    List<String> all =
        Stream.of(List.of(name), LOOPBACK, hosts).flatMap(Collection::stream).distinct().toList();
    issue(Identity.controller(name), all, isOneOfSeveral);
  }

  /** The hosts that its present certificate was issued for, besides those that all have. */
  List<String> hostsOf(String controller) {
    Path file = PemFiles.certificateFile(folder, controller);
    if (!Files.exists(file)) {
      return List.of();
    }
    try {
      var names = PemFiles.readCertificates(file).getFirst().getSubjectAlternativeNames();
      List<GeneralName> usual =
          Stream.concat(Stream.of(controller), LOOPBACK.stream()).map(Authority::hostName).toList();
      return Stream.ofNullable(names)
          .flatMap(Collection::stream)
          .map(name -> String.valueOf(name.get(1)))
          .filter(host -> !usual.contains(hostName(host)))
          .toList();
    } catch (GeneralSecurityException e) {
      throw new TrustException("can't read the hosts in " + file, e);
    }
  }

  /** Whether the folder would have several controllers' certificates with these. */
  boolean hasSeveralControllersWith(Collection<String> names) {
    try (Stream<Path> files = Files.list(folder)) {
      Stream<String> issued =
          files
              .filter(file -> file.toString().endsWith(".pem"))
              .flatMap(file -> holderOf(file).stream())
              .filter(holder -> holder.kind() == Identity.Kind.CONTROLLER)
              .map(Identity::name);
      return Stream.concat(names.stream(), issued).distinct().limit(2).count() == 2;
    } catch (IOException e) {
      throw new TrustException("can't list " + folder, e);
    }
  }

  private static Optional<Identity> holderOf(Path file) {
    try {
      return Identity.of(PemFiles.readCertificates(file).getFirst());
    } catch (TrustException holdsNoCertificate) {
      return Optional.empty();
    }
  }

  public void issueAgents(Collection<String> switchIds) {
    switchIds.parallelStream()
        .distinct()
        .forEach(id -> issue(Identity.agent(id), List.of(), false));
  }

  public void issueHub(String name, String hall) {
    issue(Identity.hub(name, hall), List.of(), false);
  }

  private void issue(Identity identity, List<String> hosts, boolean isOneOfSeveral) {
    requireOwnName(identity);
    try {
      KeyPair pair = newKeyPair();
      var draft =
          draft(
                  certificate.getSubjectX500Principal(),
                  identity.subject(),
                  pair.getPublic(),
                  lifetime)
              .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
              .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
              .addExtension(Extension.extendedKeyUsage, false, purposes(identity.kind()))
              .addExtension(
                  Extension.authorityKeyIdentifier,
                  false,
                  new JcaX509ExtensionUtils()
                      .createAuthorityKeyIdentifier(certificate.getPublicKey()));
      if (!hosts.isEmpty()) {
        var names = hosts.stream().map(Authority::hostName).toArray(GeneralName[]::new);
        draft.addExtension(Extension.subjectAlternativeName, false, new GeneralNames(names));
      }
      if (isOneOfSeveral) {
        draft.addExtension(
            new ASN1ObjectIdentifier(SeveralControllers.COMMENT),
            false,
            new DERIA5String("one of several controllers"));
      }
      PemFiles.writePair(folder, identity.name(), pair.getPrivate(), sign(draft, key));
    } catch (IOException | GeneralSecurityException | OperatorCreationException e) {
      throw new TrustException("can't issue a certificate to " + identity, e);
    }
  }

  /** Controllers, hubs, agents and the authority share the folder's file names. */
  void requireOwnName(Identity identity) {
    Path file = PemFiles.certificateFile(folder, identity.name());
    if (Files.exists(file)
        && Identity.of(PemFiles.readCertificates(file).getFirst())
            .filter(identity::equals)
            .isEmpty()) {
      throw new TrustException(file + " belongs to somebody other than " + identity);
    }
  }

  private static void found(Path folder) {
    try {
      KeyPair pair = newKeyPair();
      // Distinct names let ca.pem hold the old and the new authority while one replaces the other.
      var name = new X500Principal("CN=authority-" + new BigInteger(32, RANDOM) + ",O=hitless");
      var draft =
          draft(name, name, pair.getPublic(), OWN_LIFETIME)
              .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
              .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
      byte[] signed = sign(draft, pair.getPrivate());
      PemFiles.writePair(folder, PemFiles.AUTHORITY, pair.getPrivate(), signed);
    } catch (IOException | GeneralSecurityException | OperatorCreationException e) {
      throw new TrustException("can't make a certificate authority", e);
    }
  }

  private static X509v3CertificateBuilder draft(
      X500Principal issuer, X500Principal subject, PublicKey key, Duration lifetime)
      throws IOException, GeneralSecurityException {
    Instant now = Instant.now();
    return new JcaX509v3CertificateBuilder(
            issuer,
            new BigInteger(127, RANDOM),
            Date.from(now.minus(CLOCK_SKEW)),
            Date.from(now.plus(lifetime)),
            subject,
            key)
        .addExtension(
            Extension.subjectKeyIdentifier,
            false,
            new JcaX509ExtensionUtils().createSubjectKeyIdentifier(key));
  }

  private static byte[] sign(X509v3CertificateBuilder draft, PrivateKey key)
      throws IOException, OperatorCreationException {
    return draft.build(new JcaContentSignerBuilder(SIGNATURE).build(key)).getEncoded();
  }

  private static ExtendedKeyUsage purposes(Identity.Kind kind) {
    return switch (kind) {
      case AGENT -> new ExtendedKeyUsage(KeyPurposeId.id_kp_clientAuth);
      case CONTROLLER, HUB ->
          new ExtendedKeyUsage(
              new KeyPurposeId[] {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth});
    };
  }

  private static GeneralName hostName(String host) {
    return new GeneralName(
        IPAddress.isValid(host) ? GeneralName.iPAddress : GeneralName.dNSName, host);
  }

  private static KeyPair newKeyPair() throws GeneralSecurityException {
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(new ECGenParameterSpec("secp256r1"), RANDOM);
    return generator.generateKeyPair();
  }
}
