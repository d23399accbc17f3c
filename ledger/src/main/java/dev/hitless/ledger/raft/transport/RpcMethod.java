package dev.hitless.ledger.raft.transport;

import io.grpc.MethodDescriptor;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.function.Function;

/** One kind of request, with its reply. */
public final class RpcMethod<Q, R> {
  static final String SERVICE = "hitless.replication.v1.Log";

  public interface Parser<T> {
    T parse(byte[] bytes) throws IOException;
  }

  public record Codec<T>(Function<T, byte[]> writer, Parser<T> parser)
      implements MethodDescriptor.Marshaller<T> {
    @Override
    public InputStream stream(T message) {
      return new ByteArrayInputStream(writer.apply(message));
    }

    @Override
    public T parse(InputStream stream) {
      try {
        // gRPC has the whole message by now, so its length is known.
        byte[] bytes = new byte[stream.available()];
        stream.readNBytes(bytes, 0, bytes.length);
        return parser.parse(bytes);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  final MethodDescriptor<Q, R> method;

  /** Any number of them on one stream, answered in order. Releases before 0.3 lack it. */
  final MethodDescriptor<Q, R> streamed;

  public RpcMethod(String name, Codec<Q> request, Codec<R> reply) {
    method =
        MethodDescriptor.newBuilder(request, reply)
            .setType(MethodDescriptor.MethodType.UNARY)
            .setFullMethodName(MethodDescriptor.generateFullMethodName(SERVICE, name))
            .build();
    streamed =
        method.toBuilder()
            .setType(MethodDescriptor.MethodType.BIDI_STREAMING)
            .setFullMethodName(method.getFullMethodName() + "Stream")
            .build();
  }
}
