package dev.hitless.network.source;

import static java.util.stream.Collectors.joining;

import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.yaml.snakeyaml.nodes.ScalarNode;

/** Writes YAML on one line, with aliases and merges resolved, so that it can stand anywhere. */
final class FlowStyle {
  private static final Pattern PLAIN = Pattern.compile("(?!(?i:null)$)\\w[\\w./*-]*");

  /** No network is deeper, and an alias can contain itself. */
  private static final int DEEPEST = 8;

  private FlowStyle() {}

  static String of(YamlValue value) {
    return of(value, false, 0);
  }

  static String of(Map<String, YamlValue> entries) {
    return of(entries, false, 0);
  }

  /** The same for two values that differ only in their style and in the order of their keys. */
  static String sorted(YamlValue value) {
    return of(value, true, 0);
  }

  private static String of(YamlValue value, boolean sorted, int depth) {
    if (depth > DEEPEST) {
      throw value.line().error("%s is nested too deeply", value.name());
    } else if (value.isMapping()) {
      return of(value.entries(), sorted, depth);
    } else if (value.isList()) {
      return value.items().stream()
          .map(item -> of(item, sorted, depth + 1))
          .collect(joining(", ", "[", "]"));
    }
    String text = ((ScalarNode) value.node()).getValue();
    value.effort().spend((long) YamlValue.STEPS_PER_CHARACTER * text.length());
    return value.isNothing() ? "null" : ofText(text);
  }

  private static String of(Map<String, YamlValue> entries, boolean sorted, int depth) {
    return (sorted ? new TreeMap<>(entries) : entries)
        .entrySet().stream()
            .map(each -> ofText(each.getKey()) + ": " + of(each.getValue(), sorted, depth + 1))
            .collect(joining(", ", "{", "}"));
  }

  static String ofText(String text) {
    if (PLAIN.matcher(text).matches()) {
      return text;
    }
    var quoted = new StringBuilder("\"");
    for (char each : text.toCharArray()) {
      boolean isSafe = each >= ' ' && each <= '~' && each != '"' && each != '\\' && each != '#';
      quoted.append(isSafe ? String.valueOf(each) : "\\u%04x".formatted((int) each));
    }
    return quoted.append('"').toString();
  }
}
