package dev.hitless.controller.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.WireFormat;
import it.unimi.dsi.fastutil.bytes.ByteArrayList;

/**
 * Writes protobuf's binary form in one pass. Protobuf's own writer needs each length in advance.
 */
final class WireBuffer {
  /** A length is padded to the most that it can take. */
  private static final int LENGTH_BYTES = 5;

  private final ByteArrayList bytes = new ByteArrayList();

  /** Gives what {@link #endMessage} takes. */
  int beginMessage(int field) {
    addVarint(field << 3 | WireFormat.WIRETYPE_LENGTH_DELIMITED);
    addVarint(-1);
    return bytes.size();
  }

  void endMessage(int start) {
    int length = bytes.size() - start;
    for (int at = start - LENGTH_BYTES; at < start; at++, length >>>= 7) {
      bytes.set(at, (byte) (at < start - 1 ? length | 0x80 : length));
    }
  }

  /** Takes what {@link RequestFields#scalar} gives. */
  void add(int field, Object value) {
    if (value instanceof String text) {
      byte[] encoded = text.getBytes(UTF_8);
      addVarint(field << 3 | WireFormat.WIRETYPE_LENGTH_DELIMITED);
      addVarint(encoded.length);
      bytes.addElements(bytes.size(), encoded);
      return;
    }
    addVarint(field << 3 | WireFormat.WIRETYPE_VARINT);
    if (value instanceof Boolean truth) {
      addVarint(truth ? 1 : 0);
    } else {
      addVarint(value instanceof EnumValueDescriptor named ? named.getNumber() : (int) value);
    }
  }

  Message.Builder moveInto(Message.Builder message) throws InvalidProtocolBufferException {
    message.mergeFrom(bytes.elements(), 0, bytes.size());
    bytes.clear();
    return message;
  }

  private void addVarint(int value) {
    for (; value >>> 7 != 0; value >>>= 7) {
      bytes.add((byte) (value | 0x80));
    }
    bytes.add((byte) value);
  }
}
