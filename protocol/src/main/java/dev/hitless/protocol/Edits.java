package dev.hitless.protocol;

import static java.util.stream.Collectors.joining;

import com.google.protobuf.ListValue;
import com.google.protobuf.NullValue;
import com.google.protobuf.Struct;
import com.google.protobuf.Value;
import java.util.Collection;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The {@code edit} of a commit, which sets and removes items of a tenant's network file. */
public final class Edits {
  private Edits() {}

  /**
   * Sets one item.
   *
   * @param section {@code endpoints}, {@code subnets}, {@code groups} or {@code rules}
   * @param item as the file has it, made of maps, collections, strings, numbers and booleans
   */
  public static Struct setting(String section, String name, Object item) {
    return valueOf(Map.of(section, Map.of(name, item))).getStructValue();
  }

  public static Struct removing(String section, String name) {
    return setting(section, name, valueOf(null));
  }

  private static Value valueOf(@Nullable Object plain) {
    var value = Value.newBuilder();
    switch (plain) {
      case null -> value.setNullValue(NullValue.NULL_VALUE);
      case Value same -> value.mergeFrom(same);
      case String text -> value.setStringValue(text);
      case Number number -> value.setNumberValue(number.doubleValue());
      case Boolean truth -> value.setBoolValue(truth);
      case Collection<?> items ->
          value.setListValue(
              ListValue.newBuilder().addAllValues(items.stream().map(Edits::valueOf).toList()));
      case Map<?, ?> keys -> {
        var struct = Struct.newBuilder();
        keys.forEach((key, each) -> struct.putFields(String.valueOf(key), valueOf(each)));
        value.setStructValue(struct);
      }
      default -> throw new IllegalArgumentException("an edit can't hold a " + plain.getClass());
    }
    return value.build();
  }

  /** In ASCII and with sorted keys, so that it is the same however the edit was encoded. */
  public static String toJson(Struct edit) {
    return new TreeMap<>(edit.getFieldsMap())
        .entrySet().stream()
            .map(each -> quoted(each.getKey()) + ": " + toJson(each.getValue()))
            .collect(joining(", ", "{", "}"));
  }

  private static String toJson(Value value) {
    return switch (value.getKindCase()) {
      case NULL_VALUE -> "null";
      // It must not pass for a removal.
      case KIND_NOT_SET -> "\"\"";
      case BOOL_VALUE -> String.valueOf(value.getBoolValue());
      case NUMBER_VALUE ->
          Math.abs(value.getNumberValue()) < Long.MAX_VALUE && value.getNumberValue() % 1 == 0
              ? String.valueOf((long) value.getNumberValue())
              : String.valueOf(value.getNumberValue());
      case STRING_VALUE -> quoted(value.getStringValue());
      case STRUCT_VALUE -> toJson(value.getStructValue());
      case LIST_VALUE ->
          value.getListValue().getValuesList().stream()
              .map(Edits::toJson)
              .collect(joining(", ", "[", "]"));
    };
  }

  private static String quoted(String text) {
    var quoted = new StringBuilder("\"");
    for (int index = 0; index < text.length(); index++) {
      char each = text.charAt(index);
      boolean isPlain = each >= ' ' && each <= '~' && each != '"' && each != '\\';
      quoted.append(isPlain ? String.valueOf(each) : "\\u%04x".formatted((int) each));
    }
    return quoted.append('"').toString();
  }
}
