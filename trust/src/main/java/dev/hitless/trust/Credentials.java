package dev.hitless.trust;

import io.netty.handler.ssl.ApplicationProtocolConfig;
import io.netty.handler.ssl.ApplicationProtocolNames;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.OpenSslSessionContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.util.SimpleKeyManagerFactory;
import java.nio.file.Path;
import java.security.KeyStore;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import javax.net.ssl.KeyManager;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.ManagerFactoryParameters;
import javax.net.ssl.SSLException;
import javax.net.ssl.X509ExtendedKeyManager;
import javax.net.ssl.X509ExtendedTrustManager;
import javax.net.ssl.X509TrustManager;

/**
 * One member's side of mutual TLS. New handshakes use the files that are in the folder at the time,
 * within a second, so certificates and authorities rotate without a restart.
 */
public final class Credentials {
  private static final ApplicationProtocolConfig HTTP_2 =
      new ApplicationProtocolConfig(
          ApplicationProtocolConfig.Protocol.ALPN,
          ApplicationProtocolConfig.SelectorFailureBehavior.NO_ADVERTISE,
          ApplicationProtocolConfig.SelectedListenerFailureBehavior.ACCEPT,
          ApplicationProtocolNames.HTTP_2);

  private final Path folder;
  private final RotatingKeys keys;
  private final Revocations revocations = new Revocations();

  private Credentials(Path folder, Identity identity) {
    this.folder = folder;
    keys = new RotatingKeys(folder, identity);
  }

  /** Throws {@link TrustException} if the files are missing, or are somebody else's. */
  public static Credentials load(Path folder, Identity identity) {
    return new Credentials(folder, identity);
  }

  public X509ExtendedKeyManager keys() {
    return keys;
  }

  /** The same keys, for servers that take no manager. */
  public KeyManagerFactory keyFactory() {
    return new SimpleKeyManagerFactory() {
      @Override
      protected void engineInit(KeyStore store, char[] password) {}

      @Override
      protected void engineInit(ManagerFactoryParameters parameters) {}

      @Override
      protected KeyManager[] engineGetKeyManagers() {
        return new KeyManager[] {keys};
      }
    };
  }

  public X509ExtendedTrustManager trusting(Identity.Kind kind) {
    return trusting(identity -> identity.kind() == kind, kind.toString());
  }

  private X509ExtendedTrustManager trusting(Predicate<Identity> isWanted, String wanted) {
    return new IdentityTrustManager(folder, isWanted, wanted, revocations);
  }

  /** For a gRPC client. The handshake fails unless the server is a controller. */
  public SslContext forDialingControllers() {
    return forDialing(trusting(Identity.Kind.CONTROLLER));
  }

  /** Likewise, unless it is the controller with that name. */
  public SslContext forDialingController(String name) {
    return forDialing(
        trusting(
            identity -> identity.kind() == Identity.Kind.CONTROLLER && identity.name().equals(name),
            "controller " + name));
  }

  /** Likewise, unless the server is a hub of that hall. */
  public SslContext forDialingHubsOf(String hall) {
    return forDialing(
        trusting(
            identity -> identity.kind() == Identity.Kind.HUB && identity.hall().equals(hall),
            "hub of hall " + hall));
  }

  private SslContext forDialing(X509TrustManager trust) {
    SslContext context = build(SslContextBuilder.forClient().keyManager(keys).trustManager(trust));
    // A resumed session shows both ends the certificates of the first, though they were renewed.
    if (context.sessionContext() instanceof OpenSslSessionContext sessions) {
      sessions.setSessionCacheEnabled(false);
    }
    return context;
  }

  /** For a gRPC server. The handshake fails unless the client is of one of these kinds. */
  public SslContext forAccepting(Identity.Kind... kinds) {
    List<Identity.Kind> wanted = List.of(kinds);
    String names = wanted.stream().map(String::valueOf).collect(Collectors.joining(" or "));
    return build(
        SslContextBuilder.forServer(keys)
            .trustManager(trusting(identity -> wanted.contains(identity.kind()), names))
            .clientAuth(ClientAuth.REQUIRE));
  }

  /** Empty until its owner fills it. */
  public Revocations revocations() {
    return revocations;
  }

  public SerialNumber serial() {
    return SerialNumber.of(keys.certificate());
  }

  /** Of every certificate that this process has had. An open connection may still use any. */
  public Set<SerialNumber> serialsHeld() {
    return keys.held();
  }

  public Instant expiry() {
    return keys.certificate().getNotAfter().toInstant();
  }

  /** Throws {@link TrustException} unless members with the same folder would accept this one. */
  public void verify() {
    X509Certificate own = keys.certificate();
    try {
      trusting(Identity.of(own).orElseThrow().kind())
          .checkClientTrusted(keys.getCertificateChain(""), "EC");
    } catch (CertificateException e) {
      throw new TrustException(
          Authority.certificateFile(folder) + " doesn't vouch for " + own.getSubjectX500Principal(),
          e);
    }
  }

  private static SslContext build(SslContextBuilder builder) {
    try {
      return builder.protocols("TLSv1.3").applicationProtocolConfig(HTTP_2).build();
    } catch (SSLException e) {
      throw new TrustException("can't set up TLS", e);
    }
  }
}
