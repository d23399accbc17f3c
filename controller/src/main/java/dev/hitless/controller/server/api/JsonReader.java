package dev.hitless.controller.server.api;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.ListValue;
import com.google.protobuf.Message;
import com.google.protobuf.NullValue;
import com.google.protobuf.Struct;
import com.google.protobuf.Value;
import dev.hitless.wire.api.CommitRequest;
import java.io.IOException;
import java.io.InputStream;
import java.util.BitSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Reads a request in protobuf's JSON mapping. Protobuf's own parser accepts text that isn't JSON,
 * builds a tree of the whole body first, and doesn't say which of 200,000 rules is at fault.
 */
public final class JsonReader {
  private static final JsonFactory JSON = new JsonFactory();

  /** So that a line of a workload's commits.jsonl can be posted as it is. */
  private static final Set<String> WORKLOAD_FIELDS = Set.of("atMs", "class", "expect");

  /** Takes the value that the parser is at. */
  private interface ValueReader {
    void read(FieldDescriptor field) throws IOException;
  }

  private interface BodyReader<T> {
    T read(JsonReader reader) throws IOException;
  }

  private final WireBuffer wire = new WireBuffer();
  private final ValueReader encoder = this::encode;
  private final JsonParser parser;
  private final LongConsumer charge;
  private int listItems;

  private JsonReader(JsonParser parser, LongConsumer charge) {
    this.charge = charge;
    this.parser = parser;
  }

  /** Throws a {@link ProblemException} that names the fault. */
  public static void read(InputStream body, Message.Builder into, LongConsumer charge) {
    read(
        body,
        charge,
        reader -> {
          reader.readObject(into.getDescriptorForType(), field -> reader.set(into, field));
          return into;
        });
  }

  /** Reads an object or a list, with whatever keys it has. */
  static Value readItem(InputStream body, LongConsumer charge) {
    return read(
        body,
        charge,
        reader -> {
          reader.require(
              reader.parser.hasToken(JsonToken.START_OBJECT)
                  || reader.parser.hasToken(JsonToken.START_ARRAY),
              "must be a JSON object, or for a group a list");
          return reader.readAnything(0);
        });
  }

  private static <T> T read(InputStream body, LongConsumer charge, BodyReader<T> contents) {
    try (JsonParser parser = JSON.createParser(body)) {
      parser.nextToken();
      T result = contents.read(new JsonReader(parser, charge));
      if (parser.nextToken() != null) {
        throw ProblemException.invalid("there is more after the body's JSON object");
      }
      return result;
    } catch (JsonProcessingException e) {
      throw ProblemException.invalid(
          "the body is not valid JSON%s: %.200s"
              .formatted(
                  place(e.getLocation()), e.getOriginalMessage().replaceAll(" \\(.*Source.*", "")));
    } catch (IOException e) {
      throw ProblemException.invalid("the body is not valid JSON: " + e.getMessage());
    }
  }

  /** The text of a field at the body's top level. It builds nothing of the others. */
  static Optional<String> skim(InputStream body, Predicate<String> isWanted) throws IOException {
    try (JsonParser parser = JSON.createParser(body)) {
      parser.nextToken();
      for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
        if (parser.nextToken() != JsonToken.VALUE_NULL && isWanted.test(name)) {
          return Optional.ofNullable(parser.getText());
        }
        parser.skipChildren();
      }
      return Optional.empty();
    }
  }

  private static String place(@Nullable JsonLocation at) {
    return at == null ? "" : " at line %d, column %d".formatted(at.getLineNr(), at.getColumnNr());
  }

  private void readObject(Descriptor type, ValueReader values) throws IOException {
    require(parser.hasToken(JsonToken.START_OBJECT), "must be a JSON object");
    Map<String, FieldDescriptor> fields = RequestFields.byName(type);
    var given = new BitSet();
    for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
      JsonToken value = parser.nextToken();
      if (type == CommitRequest.getDescriptor() && WORKLOAD_FIELDS.contains(name)) {
        require(value != null && value.isScalarValue(), "must be a string or a number");
        continue;
      }
      FieldDescriptor field = fields.get(name);
      if (field == null) {
        throw invalid(RequestFields.unknownIn(type));
      }
      int spelling = 2 * field.getIndex() + (name.equals(field.getJsonName()) ? 0 : 1);
      if (given.get(spelling)) {
        throw new JsonParseException(parser, "Duplicate field '" + name + "'");
      }
      require(!given.get(spelling ^ 1), "is given twice, in two spellings");
      given.set(spelling);
      if (value == JsonToken.VALUE_NULL) {
        continue;
      }
      if (field.isRepeated()) {
        readList(field, values);
      } else {
        values.read(field);
      }
    }
  }

  private void readList(FieldDescriptor field, ValueReader values) throws IOException {
    require(parser.hasToken(JsonToken.START_ARRAY), "must be a list");
    while (parser.nextToken() != JsonToken.END_ARRAY) {
      countItem();
      values.read(field);
    }
  }

  private void countItem() {
    RequestLimits.requireListItems(++listItems);
    charge.accept(RequestLimits.BYTES_PER_ITEM);
  }

  private Value readAnything(int depth) throws IOException {
    require(depth < RequestLimits.MAX_DEPTH, "is nested too deeply");
    countItem();
    var value = Value.newBuilder();
    switch (parser.currentToken()) {
      case START_OBJECT -> {
        Struct.Builder keys = value.getStructValueBuilder();
        for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
          require(!keys.containsFields(name), "is given twice");
          parser.nextToken();
          keys.putFields(name, readAnything(depth + 1));
        }
      }
      case START_ARRAY -> {
        ListValue.Builder items = value.getListValueBuilder();
        while (parser.nextToken() != JsonToken.END_ARRAY) {
          items.addValues(readAnything(depth + 1));
        }
      }
      case VALUE_NULL -> value.setNullValue(NullValue.NULL_VALUE);
      case VALUE_TRUE, VALUE_FALSE -> value.setBoolValue(parser.getBooleanValue());
      case VALUE_STRING -> value.setStringValue(parser.getText());
      default -> value.setNumberValue(parser.getDoubleValue());
    }
    return value.build();
  }

  private void set(Message.Builder request, FieldDescriptor field) throws IOException {
    Object value;
    if (field.getJavaType() == FieldDescriptor.JavaType.MESSAGE
        && field.getMessageType() == Struct.getDescriptor()) {
      require(parser.hasToken(JsonToken.START_OBJECT), "must be a JSON object");
      value = readAnything(0).getStructValue();
    } else if (field.getJavaType() == FieldDescriptor.JavaType.MESSAGE) {
      readObject(field.getMessageType(), encoder);
      value = wire.moveInto(request.newBuilderForField(field)).build();
    } else {
      value = readScalar(field);
    }
    if (field.isRepeated()) {
      request.addRepeatedField(field, value);
    } else {
      request.setField(field, value);
    }
  }

  /** Nested messages go by way of their binary form, which is quicker than reflection. */
  private void encode(FieldDescriptor field) throws IOException {
    if (field.getJavaType() == FieldDescriptor.JavaType.MESSAGE) {
      int start = wire.beginMessage(field.getNumber());
      readObject(field.getMessageType(), encoder);
      wire.endMessage(start);
    } else {
      wire.add(field.getNumber(), readScalar(field));
    }
  }

  private Object readScalar(FieldDescriptor field) throws IOException {
    JsonToken token = parser.currentToken();
    if (token == JsonToken.VALUE_NUMBER_INT
        && field.getType() == FieldDescriptor.Type.UINT32
        && parser.getNumberType() == JsonParser.NumberType.INT
        && parser.getIntValue() >= 0) {
      return parser.getIntValue();
    }
    return switch (field.getJavaType()) {
      case STRING -> {
        require(token == JsonToken.VALUE_STRING, "must be a string");
        yield parser.getText();
      }
      default ->
          RequestFields.scalar(field, parser.getText())
              .orElseThrow(() -> invalid(RequestFields.wanted(field)));
    };
  }

  private void require(boolean condition, String complaint) {
    if (!condition) {
      throw invalid(complaint);
    }
  }

  private ProblemException invalid(String complaint) {
    String path =
        parser
            .getParsingContext()
            .pathAsPointer()
            .toString()
            .replaceAll("/(\\d+)(?=/|$)", "[$1]")
            .replace('/', '.');
    return ProblemException.invalid(
        "%.200s %s".formatted(path.isEmpty() ? "the body" : path.substring(1), complaint));
  }
}
