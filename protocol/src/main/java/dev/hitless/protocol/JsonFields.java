package dev.hitless.protocol;

import com.google.protobuf.Descriptors.FieldDescriptor;
import dev.hitless.wire.api.AttachmentSpec;

/** Which fields the API's JSON spells out when they are zero or empty. */
public final class JsonFields {
  private JsonFields() {}

  /** Not an attachment's lists: programs compare the policy that they read with what they sent. */
  public static boolean isAlwaysWritten(FieldDescriptor field) {
    return !field.hasPresence()
        && !field.getContainingType().equals(AttachmentSpec.getDescriptor());
  }
}
