package dev.hitless.controller.server.api;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import com.google.protobuf.Timestamp;
import com.google.protobuf.util.Timestamps;
import dev.hitless.protocol.JsonFields;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;

/**
 * Writes an answer in protobuf's JSON mapping, with zeros and empty lists spelt out. Protobuf's own
 * printer escapes the quotes and signs in a refusal's message until nobody can read it.
 */
public final class JsonWriter {
  private static final JsonFactory JSON = new JsonFactory();

  private JsonWriter() {}

  public static byte[] write(Message message) {
    var bytes = new ByteArrayOutputStream();
    try (JsonGenerator out = JSON.createGenerator(bytes)) {
      writeValue(out, message);
      out.writeRaw('\n');
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.toByteArray();
  }

  private static void writeValue(JsonGenerator out, Object value) throws IOException {
    switch (value) {
      case String text -> out.writeString(text);
      case Integer number -> out.writeNumber(Integer.toUnsignedLong(number));
      case Double number -> out.writeNumber(number);
      case ByteString bytes -> out.writeBinary(bytes.toByteArray());
      case Boolean truth -> out.writeBoolean(truth);
      case EnumValueDescriptor constant -> out.writeString(constant.getName());
      case Timestamp time -> out.writeString(Timestamps.toString(time));
      case Message message -> writeObject(out, message);
      case List<?> list -> {
        out.writeStartArray();
        for (Object item : list) {
          writeValue(out, item);
        }
        out.writeEndArray();
      }
      default -> throw new IllegalArgumentException("the API has no " + value.getClass());
    }
  }

  private static void writeObject(JsonGenerator out, Message message) throws IOException {
    out.writeStartObject();
    for (FieldDescriptor field : message.getDescriptorForType().getFields()) {
      if (field.isMapField()) {
        out.writeFieldName(field.getJsonName());
        writeMap(out, message, field);
      } else if (JsonFields.isAlwaysWritten(field) || isSet(message, field)) {
        out.writeFieldName(field.getJsonName());
        writeValue(out, message.getField(field));
      }
    }
    out.writeEndObject();
  }

  private static boolean isSet(Message message, FieldDescriptor field) {
    return field.isRepeated() ? message.getRepeatedFieldCount(field) > 0 : message.hasField(field);
  }

  private static void writeMap(JsonGenerator out, Message message, FieldDescriptor field)
      throws IOException {
    List<FieldDescriptor> keyAndValue = field.getMessageType().getFields();
    out.writeStartObject();
    for (int i = 0; i < message.getRepeatedFieldCount(field); i++) {
      var entry = (Message) message.getRepeatedField(field, i);
      out.writeFieldName(entry.getField(keyAndValue.getFirst()).toString());
      writeValue(out, entry.getField(keyAndValue.getLast()));
    }
    out.writeEndObject();
  }
}
