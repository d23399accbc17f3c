package dev.hitless.controller.server.api;

import static java.util.stream.Collectors.joining;

import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/** Fields of requests by their names, and their values from text: in a body, path or query. */
final class RequestFields {
  private static final int LONGEST_NUMBER = 30;
  private static final Map<Descriptor, Map<String, FieldDescriptor>> BY_TYPE =
      new ConcurrentHashMap<>();

  private RequestFields() {}

  static Optional<FieldDescriptor> named(Descriptor type, String name) {
    return Optional.ofNullable(byName(type).get(name));
  }

  /** Each field under both of its spellings. */
  static Map<String, FieldDescriptor> byName(Descriptor type) {
    return BY_TYPE.computeIfAbsent(type, RequestFields::index);
  }

  private static Map<String, FieldDescriptor> index(Descriptor type) {
    var fields = new HashMap<String, FieldDescriptor>();
    for (FieldDescriptor field : type.getFields()) {
      fields.put(field.getName(), field);
      fields.put(field.getJsonName(), field);
    }
    return fields;
  }

  static String unknownIn(Descriptor type) {
    return "is not a known field. The fields here are: "
        + type.getFields().stream().map(FieldDescriptor::getJsonName).collect(joining(", "));
  }

  /** Empty unless the text is what {@link #wanted} describes. */
  static Optional<Object> scalar(FieldDescriptor field, String text) {
    return switch (field.getType()) {
      case STRING -> Optional.of(text);
      case UINT32 -> unsigned(text);
      case BOOL ->
          text.equals("true") || text.equals("false")
              ? Optional.of(Boolean.valueOf(text))
              : Optional.empty();
      case ENUM ->
          field.getEnumType().getValues().stream()
              .filter(value -> text.equals(value.getName()) || text.equals("" + value.getNumber()))
              .findFirst()
              .map(Object.class::cast);
      default -> Optional.empty();
    };
  }

  static String wanted(FieldDescriptor field) {
    return switch (field.getType()) {
      case UINT32 -> "must be a whole number from 0 to 4294967295";
      case BOOL -> "must be true or false";
      case ENUM ->
          field.getEnumType().getValues().stream()
              .skip(1)
              .map(EnumValueDescriptor::getName)
              .collect(joining(", ", "must be one of ", ""));
      default -> "can't be given here";
    };
  }

  private static Optional<Object> unsigned(String text) {
    if (text.length() > LONGEST_NUMBER) {
      return Optional.empty();
    }
    try {
      long value = new BigDecimal(text).longValueExact();
      return value >>> Integer.SIZE == 0 ? Optional.of((int) value) : Optional.empty();
    } catch (NumberFormatException | ArithmeticException _) {
      return Optional.empty();
    }
  }
}
