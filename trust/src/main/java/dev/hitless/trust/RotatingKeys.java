package dev.hitless.trust;

import java.net.Socket;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.Principal;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.X509Certificate;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.X509ExtendedKeyManager;
import org.jspecify.annotations.Nullable;

/**
 * Presents the certificate that is on disk now, unless no authority vouches for it and there was
 * one before. The alias names one generation of the files, so a handshake that spans a rotation
 * still gets a key and a certificate that belong together.
 */
final class RotatingKeys extends X509ExtendedKeyManager {
  private record Pair(String alias, List<X509Certificate> chain, PrivateKey key) {}

  private final ReloadingValue<Pair> files;
  private final Set<SerialNumber> held = ConcurrentHashMap.newKeySet();
  private Pair current;
  private Pair previous;

  RotatingKeys(Path folder, Identity identity) {
    Path certificateFile = PemFiles.certificateFile(folder, identity.name());
    Path keyFile = PemFiles.keyFile(folder, identity.name());
    Path authorityFile = PemFiles.certificateFile(folder, PemFiles.AUTHORITY);
    files =
        new ReloadingValue<>(
            List.of(certificateFile, keyFile, authorityFile),
            () -> {
              Pair pair = load(certificateFile, keyFile, identity);
              if (!held.isEmpty() && !isSignedByAny(pair.chain.getLast(), authorityFile)) {
                throw new TrustException(authorityFile + " doesn't vouch for " + certificateFile);
              }
              return noted(pair);
            });
    current = files.get();
    previous = current;
  }

  private static boolean isSignedByAny(X509Certificate certificate, Path authorityFile) {
    return PemFiles.readCertificates(authorityFile).stream()
        .anyMatch(
            authority -> {
              try {
                certificate.verify(authority.getPublicKey());
                return true;
              } catch (GeneralSecurityException _) {
                return false;
              }
            });
  }

  private Pair noted(Pair pair) {
    held.add(SerialNumber.of(pair.chain.getFirst()));
    return pair;
  }

  Set<SerialNumber> held() {
    return Set.copyOf(held);
  }

  X509Certificate certificate() {
    return files.get().chain.getFirst();
  }

  private static Pair load(Path certificateFile, Path keyFile, Identity identity) {
    List<X509Certificate> chain = PemFiles.readCertificates(certificateFile);
    X509Certificate leaf = chain.getFirst();
    if (Identity.of(leaf).filter(identity::equals).isEmpty()) {
      throw new TrustException(
          certificateFile + " is for " + leaf.getSubjectX500Principal() + ", not for " + identity);
    }
    PrivateKey key = PemFiles.readKey(keyFile);
    if (!belongTogether(leaf, key)) {
      throw new TrustException(keyFile + " is not the key of " + certificateFile);
    }
    return new Pair(leaf.getSerialNumber().toString(), chain, key);
  }

  static boolean belongTogether(X509Certificate certificate, PrivateKey key) {
    try {
      Signature signature = Signature.getInstance(Authority.SIGNATURE);
      signature.initSign(key);
      byte[] signed = signature.sign();
      signature.initVerify(certificate.getPublicKey());
      return signature.verify(signed);
    } catch (GeneralSecurityException _) {
      return false;
    }
  }

  private synchronized @Nullable String aliasFor(String... keyTypes) {
    Pair latest = files.get();
    if (!latest.alias.equals(current.alias)) {
      previous = current;
      current = latest;
    }
    return Arrays.asList(keyTypes).contains("EC") ? current.alias : null;
  }

  private synchronized Pair named(String alias) {
    return alias.equals(previous.alias) ? previous : current;
  }

  @Override
  public X509Certificate[] getCertificateChain(String alias) {
    return named(alias).chain.toArray(X509Certificate[]::new);
  }

  @Override
  public PrivateKey getPrivateKey(String alias) {
    return named(alias).key;
  }

  @Override
  public String[] getClientAliases(String keyType, Principal[] issuers) {
    String alias = aliasFor(keyType);
    return alias == null ? new String[0] : new String[] {alias};
  }

  @Override
  public String[] getServerAliases(String keyType, Principal[] issuers) {
    return getClientAliases(keyType, issuers);
  }

  @Override
  public @Nullable String chooseClientAlias(String[] types, Principal[] issuers, Socket socket) {
    return aliasFor(types);
  }

  @Override
  public @Nullable String chooseServerAlias(String type, Principal[] issuers, Socket socket) {
    return aliasFor(type);
  }

  @Override
  public @Nullable String chooseEngineClientAlias(
      String[] types, Principal[] issuers, SSLEngine engine) {
    return aliasFor(types);
  }

  @Override
  public @Nullable String chooseEngineServerAlias(
      String type, Principal[] issuers, SSLEngine engine) {
    return aliasFor(type);
  }
}
