package dev.hitless.controller.server.api;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import com.google.protobuf.WireFormat;
import dev.hitless.wire.api.CommitRequest;
import java.io.IOException;
import java.time.Duration;
import java.util.function.LongConsumer;

/**
 * Reads a request in protobuf's binary form. Protobuf would pass over a field that it doesn't know,
 * but a rule without one of its match fields lets more through, so such a request is refused.
 */
final class BinaryReader {
  private BinaryReader() {}

  static Message read(ByteString bytes, Message prototype, LongConsumer charge) {
    Descriptor type = prototype.getDescriptorForType();
    try {
      // A body arrives in pieces, and those would be read as a stream, at half the speed.
      byte[] whole = bytes.toByteArray();
      int items = inspect(type, CodedInputStream.newInstance(whole));
      RequestLimits.requireListItems(items);
      charge.accept((long) items * RequestLimits.BYTES_PER_ITEM);
      return prototype.getParserForType().parseFrom(whole);
    } catch (IOException e) {
      throw ProblemException.invalid(
          "the request is no %s: %s".formatted(type.getName(), e.getMessage()));
    }
  }

  /** As {@link ApiTransport#skimTimeout}. */
  static Duration skimTimeout(ByteString commit) {
    try {
      CodedInputStream in = commit.newCodedInput();
      int timeoutMs = 0;
      for (int tag = in.readTag(); tag != 0; tag = in.readTag()) {
        if (WireFormat.getTagFieldNumber(tag) == CommitRequest.TIMEOUT_MS_FIELD_NUMBER) {
          timeoutMs = in.readUInt32();
        } else {
          in.skipField(tag);
        }
      }
      return CallExecutor.timeoutOf(timeoutMs);
    } catch (IOException _) {
      return Duration.ZERO;
    }
  }

  /** Returns how many items its lists have, without building any. */
  private static int inspect(Descriptor type, CodedInputStream in) throws IOException {
    int items = 0;
    for (int tag = in.readTag(); tag != 0; tag = in.readTag()) {
      int number = WireFormat.getTagFieldNumber(tag);
      FieldDescriptor field = type.findFieldByNumber(number);
      if (field != null
          && field.isPackable()
          && WireFormat.getTagWireType(tag) == WireFormat.WIRETYPE_LENGTH_DELIMITED) {
        // A list of numbers in one piece. Each takes at least a byte.
        int length = in.readRawVarint32();
        in.skipRawBytes(length);
        items += length;
        continue;
      }
      if (field == null || field.getLiteType().getWireType() != WireFormat.getTagWireType(tag)) {
        throw ProblemException.invalid(
            "field %d of %s is not known to this release".formatted(number, type.getName()));
      }
      items += field.isRepeated() ? 1 : 0;
      if (field.getType() == FieldDescriptor.Type.MESSAGE) {
        int outer = in.pushLimit(in.readRawVarint32());
        items += inspect(field.getMessageType(), in);
        in.popLimit(outer);
      } else {
        in.skipField(tag);
      }
    }
    return items;
  }
}
