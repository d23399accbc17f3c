package dev.hitless.protocol;

import dev.hitless.wire.agent.Relay;
import io.grpc.Metadata;
import io.grpc.protobuf.ProtoUtils;
import java.util.Optional;

/** The header of an agent's stream that is meant for another controller than the one dialled. */
public final class RelayHeader {
  public static final String NAME = "hitless-relay-bin";

  private static final Metadata.Key<Relay> KEY =
      Metadata.Key.of(NAME, ProtoUtils.metadataMarshaller(Relay.getDefaultInstance()));

  private RelayHeader() {}

  public static Metadata write(Relay relay) {
    var headers = new Metadata();
    headers.put(KEY, relay);
    return headers;
  }

  /** One that can't be parsed names no controller. */
  public static Optional<Relay> read(Metadata headers) {
    try {
      return Optional.ofNullable(headers.get(KEY));
    } catch (IllegalArgumentException _) {
      return Optional.of(Relay.getDefaultInstance());
    }
  }
}
