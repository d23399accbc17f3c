package dev.hitless.client;

import com.google.protobuf.MessageLite;
import dev.hitless.wire.api.CommitRequest;
import dev.hitless.wire.api.GetCommitRequest;
import io.grpc.KnownLength;
import io.grpc.MethodDescriptor;
import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.util.Optional;

/**
 * A request as bytes. It is encoded once, on the caller's thread, so that a huge one holds up no
 * other and every attempt sends exactly the same.
 */
record EncodedRequest<R>(
    MethodDescriptor<byte[], R> method,
    byte[] bytes,
    RetrySafety effect,
    Optional<String> requestId,
    Optional<String> tenant) {
  private static final MethodDescriptor.Marshaller<byte[]> AS_IS =
      new MethodDescriptor.Marshaller<>() {
        @Override
        public InputStream stream(byte[] value) {
          return new SizedStream(value);
        }

        @Override
        public byte[] parse(InputStream stream) {
          throw new UnsupportedOperationException("a client only sends requests");
        }
      };

  static <Q extends MessageLite, R> EncodedRequest<R> of(MethodDescriptor<Q, R> method, Q request) {
    return new EncodedRequest<>(
        method.toBuilder(AS_IS, method.getResponseMarshaller()).build(),
        request.toByteArray(),
        RetrySafety.of(method, request),
        Optional.empty(),
        tenantOf(request));
  }

  /** Of a call that only the tenant's owner can answer. */
  private static Optional<String> tenantOf(MessageLite request) {
    return switch (request) {
      case CommitRequest commit -> Optional.of(commit.getTenant());
      case GetCommitRequest lookup -> Optional.of(lookup.getTenant());
      default -> Optional.empty();
    };
  }

  /** With that request id in its header, if it is a call that takes one there. */
  EncodedRequest<R> under(String id) {
    return effect == RetrySafety.BY_REQUEST_ID
        ? new EncodedRequest<>(method, bytes, effect, Optional.of(id), tenant)
        : this;
  }

  int size() {
    return bytes.length;
  }

  private static final class SizedStream extends ByteArrayInputStream implements KnownLength {
    SizedStream(byte[] bytes) {
      super(bytes);
    }
  }
}
