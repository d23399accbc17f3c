package dev.hitless.client;

import dev.hitless.client.RevocationCheck.Certificate;
import io.grpc.CallCredentials;
import io.grpc.Grpc;
import io.grpc.Metadata;
import io.grpc.Status;
import java.security.cert.X509Certificate;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Predicate;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;

/**
 * Adds the token to a call only once its connection is known, since gRPC dials again by itself and
 * may then reach another holder of that address. Any thread.
 */
final class TokenCredentials extends CallCredentials {
  static final String WITHHELD = "no other controller has vouched for this one's certificate";

  private static final Metadata.Key<String> AUTHORIZATION =
      Metadata.Key.of("authorization", Metadata.ASCII_STRING_MARSHALLER);

  private final Optional<String> token;
  private final Predicate<Certificate> isAllowed;
  private final Consumer<Certificate> onUnknown;

  /**
   * {@code onUnknown} gets each certificate that is not allowed, whether or not there is a token.
   */
  TokenCredentials(
      Optional<String> token, Predicate<Certificate> isAllowed, Consumer<Certificate> onUnknown) {
    this.token = token;
    this.isAllowed = isAllowed;
    this.onUnknown = onUnknown;
  }

  @Override
  public void applyRequestMetadata(RequestInfo call, Executor executor, MetadataApplier applier) {
    SSLSession session = call.getTransportAttrs().get(Grpc.TRANSPORT_ATTR_SSL_SESSION);
    try {
      if (session != null) {
        var shown = Certificate.of((X509Certificate) session.getPeerCertificates()[0]);
        if (!isAllowed.test(shown)) {
          onUnknown.accept(shown);
          if (token.isPresent()) {
            applier.fail(Status.UNAVAILABLE.withDescription(WITHHELD));
            return;
          }
        }
      }
    } catch (SSLPeerUnverifiedException e) {
      applier.fail(Status.UNAVAILABLE.withCause(e));
      return;
    }
    var headers = new Metadata();
    token.ifPresent(secret -> headers.put(AUTHORIZATION, "Bearer " + secret));
    applier.apply(headers);
  }
}
