package dev.hitless.trust;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Base64;
import java.util.List;

/**
 * The files of a certificate folder. Each is replaced atomically, so no reader sees half of one.
 */
final class PemFiles {
  static final String AUTHORITY = "ca";

  private PemFiles() {}

  static Path certificateFile(Path folder, String name) {
    return folder.resolve(name + ".pem");
  }

  static Path keyFile(Path folder, String name) {
    return folder.resolve(name + ".key");
  }

  static List<X509Certificate> readCertificates(Path file) {
    List<X509Certificate> certificates;
    try (InputStream in = Files.newInputStream(file)) {
      certificates =
          CertificateFactory.getInstance("X.509").generateCertificates(in).stream()
              .map(X509Certificate.class::cast)
              .toList();
    } catch (NoSuchFileException _) {
      throw missing(file);
    } catch (IOException | GeneralSecurityException e) {
      throw new TrustException("can't read the certificate " + file, e);
    }
    if (certificates.isEmpty()) {
      throw new TrustException(file + " holds no certificate");
    }
    return certificates;
  }

  static PrivateKey readKey(Path file) {
    try {
      String body = Files.readString(file, US_ASCII).replaceAll("-----[A-Z ]+-----", "");
      return KeyFactory.getInstance("EC")
          .generatePrivate(new PKCS8EncodedKeySpec(Base64.getMimeDecoder().decode(body)));
    } catch (NoSuchFileException _) {
      throw missing(file);
    } catch (IOException | GeneralSecurityException | IllegalArgumentException e) {
      throw new TrustException(file + " is not a readable PKCS #8 EC key", e);
    }
  }

  static void writePair(Path folder, String name, PrivateKey key, byte[] certificate) {
    writeSecret(keyFile(folder, name), pem("PRIVATE KEY", key.getEncoded()));
    writePublic(certificateFile(folder, name), pem("CERTIFICATE", certificate));
  }

  static void writeSecret(Path file, String text) {
    write(file, text, "rw-------");
  }

  static void writePublic(Path file, String text) {
    write(file, text, "rw-r--r--");
  }

  private static void write(Path file, String text, String permissions) {
    try {
      Path folder = Files.createDirectories(file.toAbsolutePath().resolveSibling(".").normalize());
      Path draft = Files.createTempFile(folder, ".", ".draft");
      Files.writeString(draft, text, US_ASCII);
      Files.setPosixFilePermissions(draft, PosixFilePermissions.fromString(permissions));
      Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException e) {
      throw new TrustException("can't write " + file, e);
    }
  }

  private static String pem(String label, byte[] der) {
    String body = Base64.getMimeEncoder(64, new byte[] {'\n'}).encodeToString(der);
    return "-----BEGIN " + label + "-----\n" + body + "\n-----END " + label + "-----\n";
  }

  private static TrustException missing(Path file) {
    return new TrustException(file + " is missing. Make it with: hitless certs");
  }
}
