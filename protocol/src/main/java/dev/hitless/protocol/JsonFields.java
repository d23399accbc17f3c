package dev.hitless.protocol;

import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import dev.hitless.wire.api.AttachmentSpec;
import java.util.HashSet;
import java.util.Set;

/** Which fields the API's JSON has even when they are empty or zero. */
public final class JsonFields {
  private JsonFields() {}

  /** An attachment reads back as it was written, since programs compare the two. */
  public static boolean isAlwaysWritten(FieldDescriptor field) {
    return !field.hasPresence()
        && !field.getContainingType().equals(AttachmentSpec.getDescriptor());
  }

  /** Those of that message, and of all that it can hold. */
  public static Set<FieldDescriptor> alwaysWrittenIn(Descriptor message) {
    var fields = new HashSet<FieldDescriptor>();
    addAll(message, fields);
    fields.removeIf(field -> !isAlwaysWritten(field));
    return fields;
  }

  private static void addAll(Descriptor message, Set<FieldDescriptor> fields) {
    for (FieldDescriptor field : message.getFields()) {
      if (fields.add(field) && field.getJavaType() == FieldDescriptor.JavaType.MESSAGE) {
        addAll(field.getMessageType(), fields);
      }
    }
  }
}
