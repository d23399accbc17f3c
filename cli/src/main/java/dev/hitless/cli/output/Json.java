package dev.hitless.cli.output;

import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageOrBuilder;
import com.google.protobuf.util.JsonFormat;
import dev.hitless.protocol.JsonFields;
import dev.hitless.protocol.LaterFields;
import java.util.HashSet;
import java.util.Set;

/** Messages as the HTTP API would give them. */
public final class Json {
  private Json() {}

  public static String pretty(MessageOrBuilder message) {
    return print(printerFor(message), message);
  }

  public static String oneLine(MessageOrBuilder message) {
    return print(printerFor(message).omittingInsignificantWhitespace(), message);
  }

  private static JsonFormat.Printer printerFor(MessageOrBuilder message) {
    var fields = new HashSet<FieldDescriptor>();
    addFields(message.getDescriptorForType(), fields);
    fields.removeIf(field -> !JsonFields.isAlwaysWritten(field));
    return fields.isEmpty()
        ? JsonFormat.printer()
        : JsonFormat.printer().includingDefaultValueFields(fields);
  }

  private static void addFields(Descriptor type, Set<FieldDescriptor> fields) {
    for (FieldDescriptor field : type.getFields()) {
      if (fields.add(field) && field.getJavaType() == FieldDescriptor.JavaType.MESSAGE) {
        addFields(field.getMessageType(), fields);
      }
    }
  }

  private static String print(JsonFormat.Printer printer, MessageOrBuilder message) {
    LaterFields.requireNoneIn(message);
    try {
      return Phrases.escaped(printer.print(message));
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("the API has no message that can't be printed", e);
    }
  }
}
