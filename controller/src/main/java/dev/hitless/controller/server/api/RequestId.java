package dev.hitless.controller.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import com.linecorp.armeria.common.HttpHeaderNames;
import com.linecorp.armeria.common.RequestHeaders;
import dev.hitless.protocol.RequestIdHeader;
import dev.hitless.protocol.Sha256;
import dev.hitless.trust.Secrets;
import dev.hitless.wire.api.CommitRequest;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Supplier;

/** The request id in a call's header. It belongs to the caller's token. */
public final class RequestId {
  private static final ScopedValue<RequestHeaders> HEADERS = ScopedValue.newInstance();

  private final String id;

  /** Only who has both the caller's token and the id can work it out. */
  private final byte[] seed;

  private RequestId(String id, String token) {
    this.id = id;
    seed = Sha256.of((id + ' ' + token).getBytes(UTF_8));
  }

  static <T> T within(RequestHeaders headers, Supplier<T> handler) {
    return ScopedValue.where(HEADERS, headers).call(handler::get);
  }

  /** That of the call which this thread is handling. */
  public static Optional<RequestId> current() {
    RequestHeaders headers = HEADERS.get();
    String id = headers.get(RequestIdHeader.NAME);
    if (id == null) {
      return Optional.empty();
    } else if (!RequestIdHeader.allows(id)) {
      throw ProblemException.invalid(RequestIdHeader.NAME + " " + RequestIdHeader.RULE);
    }
    String token = CallAdmission.secretIn(headers.get(HttpHeaderNames.AUTHORIZATION, ""));
    return Optional.of(new RequestId(id, token));
  }

  /** A commit with the header's id, which would otherwise be made again at each repeat. */
  static Message putInto(Message request) {
    if (!(request instanceof CommitRequest commit)
        || !HEADERS.get().contains(RequestIdHeader.NAME)) {
      return request;
    }
    String id = current().orElseThrow().id;
    if (!commit.getRequestId().isEmpty() && !commit.getRequestId().equals(id)) {
      throw ProblemException.invalid(
          "requestId and the header " + RequestIdHeader.NAME + " differ. Give only one of them");
    }
    return commit.toBuilder().setRequestId(id).build();
  }

  /** For a call that came without one. Nobody can repeat it. */
  public static RequestId random() {
    return new RequestId(UUID.randomUUID().toString(), "");
  }

  /** What the ledger knows it by. */
  public ByteString key() {
    return ByteString.copyFrom(Sha256.of("key".getBytes(UTF_8), seed));
  }

  /** A token's secret that every attempt at the call can work out, and nobody needs to store. */
  public String secret(ByteString salt) {
    return Secrets.of(Sha256.of("secret".getBytes(UTF_8), seed, salt.toByteArray()));
  }

  @Override
  public String toString() {
    return id;
  }
}
