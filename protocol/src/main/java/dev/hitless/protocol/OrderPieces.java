package dev.hitless.protocol;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.hitless.wire.agent.Orders;
import dev.hitless.wire.agent.Piece;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Both ends of a batch of orders that travels in pieces. Signs of life wait behind a message, so a
 * stream would seem dead for as long as a large one is on the wire. An instance joins the pieces of
 * one stream.
 */
public final class OrderPieces {
  /** One TLS record, of which no part can be read before all has come. */
  private static final int PIECE_BYTES = 16 << 10;

  /** Four times the largest slice, since a write may bring several versions of it. */
  private static final int MAX_JOINED_BYTES = 256 << 20;

  private ByteString joined = ByteString.EMPTY;

  /** A small batch stays as it is. */
  public static List<Orders> split(Orders orders) {
    if (orders.getSerializedSize() <= PIECE_BYTES) {
      return List.of(orders);
    }
    ByteString whole = orders.toByteString();
    var pieces = new ArrayList<Orders>();
    for (int from = 0; from < whole.size(); from += PIECE_BYTES) {
      int to = Math.min(from + PIECE_BYTES, whole.size());
      var piece =
          Piece.newBuilder()
              .setContent(whole.substring(from, to))
              .setFirst(from == 0)
              .setLast(to == whole.size());
      pieces.add(Orders.newBuilder().setPiece(piece).build());
    }
    return pieces;
  }

  /** Whether it belongs to a batch of which some has been sent already. */
  public static boolean continuesBatch(Orders message) {
    return message.hasPiece() && !message.getPiece().getFirst();
  }

  /** The batch that this message is or completes, if any. */
  public Optional<Orders> join(Orders message) throws InvalidProtocolBufferException {
    if (!message.hasPiece()) {
      return Optional.of(message);
    }
    Piece piece = message.getPiece();
    if (piece.getFirst() != joined.isEmpty()) {
      throw new InvalidProtocolBufferException("a piece is out of turn");
    }
    if (joined.size() + piece.getContent().size() > MAX_JOINED_BYTES) {
      throw new InvalidProtocolBufferException("a batch of orders is too large");
    }
    joined = joined.concat(piece.getContent());
    if (!piece.getLast()) {
      return Optional.empty();
    }
    ByteString whole = joined;
    joined = ByteString.EMPTY;
    return Optional.of(Orders.parseFrom(whole));
  }
}
