package dev.hitless.controller.api;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.WireFormat;
import dev.hitless.policy.Change;
import java.io.IOException;

/** How large a request may be. An empty rule takes two bytes to send, so items are counted too. */
final class Limits {
  static final int MOST_BYTES = 128 << 20;

  private Limits() {}

  static ProblemException tooLarge() {
    return ProblemException.invalid(
        "a request may take %d MiB at most. Split the change".formatted(MOST_BYTES >> 20));
  }

  static void requireListItems(int count) {
    if (count > Change.MOST_ENTRIES) {
      throw ProblemException.invalid(
          "a request may list %d items at most. Split the change".formatted(Change.MOST_ENTRIES));
    }
  }

  /** Counts the items in a binary message without building any. */
  static void requireListItems(Descriptor type, byte[] message) throws IOException {
    if (message.length > Change.MOST_ENTRIES) {
      requireListItems(count(type, CodedInputStream.newInstance(message)));
    }
  }

  private static int count(Descriptor type, CodedInputStream in) throws IOException {
    int items = 0;
    for (int tag = in.readTag(); tag != 0; tag = in.readTag()) {
      FieldDescriptor field = type.findFieldByNumber(WireFormat.getTagFieldNumber(tag));
      items += field == null || field.isRepeated() ? 1 : 0;
      if (field != null
          && field.getType() == FieldDescriptor.Type.MESSAGE
          && WireFormat.getTagWireType(tag) == WireFormat.WIRETYPE_LENGTH_DELIMITED) {
        int outer = in.pushLimit(in.readRawVarint32());
        items += count(field.getMessageType(), in);
        in.popLimit(outer);
      } else {
        in.skipField(tag);
      }
    }
    return items;
  }
}
