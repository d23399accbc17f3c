package dev.hitless.network.source;

import java.util.HexFormat;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.yaml.snakeyaml.nodes.ScalarNode;

/** Writes YAML on one line, with aliases and merges resolved, so that it can stand anywhere. */
final class FlowStyle {
  private static final Pattern PLAIN = Pattern.compile("(?!(?i:null)$)\\w[\\w./*-]*");

  /** No network is deeper, and an alias can contain itself. */
  private static final int DEEPEST = 8;

  private final StringBuilder text = new StringBuilder();
  private final boolean sorts;

  private FlowStyle(boolean sorts) {
    this.sorts = sorts;
  }

  static String of(YamlValue value) {
    return new FlowStyle(false).add(value, 0).text.toString();
  }

  static String of(Map<String, YamlValue> entries) {
    return new FlowStyle(false).add(entries, 0).text.toString();
  }

  /** The same for two values that differ only in their style and in the order of their keys. */
  static String sorted(YamlValue value) {
    return new FlowStyle(true).add(value, 0).text.toString();
  }

  private FlowStyle add(YamlValue value, int depth) {
    if (depth > DEEPEST) {
      throw value.line().error("%s is nested too deeply", value.name());
    } else if (value.isMapping()) {
      return add(value.entries(), depth);
    } else if (!value.isList()) {
      return write(
          value.isNothing() ? "null" : ofText(((ScalarNode) value.node()).getValue()), value);
    }
    text.append('[');
    String separator = "";
    for (YamlValue item : value.items()) {
      write(separator, item).add(item, depth + 1);
      separator = ", ";
    }
    text.append(']');
    return this;
  }

  private FlowStyle add(Map<String, YamlValue> entries, int depth) {
    text.append('{');
    String separator = "";
    for (var each : (sorts ? new TreeMap<>(entries) : entries).entrySet()) {
      write(separator + ofText(each.getKey()) + ": ", each.getValue())
          .add(each.getValue(), depth + 1);
      separator = ", ";
    }
    text.append('}');
    return this;
  }

  /** What goes before a value pays for its brackets too. */
  private FlowStyle write(String piece, YamlValue payer) {
    payer.effort().write(Math.max(2, piece.length()));
    text.append(piece);
    return this;
  }

  static String ofText(String text) {
    if (PLAIN.matcher(text).matches()) {
      return text;
    }
    var quoted = new StringBuilder("\"");
    for (char each : text.toCharArray()) {
      boolean isSafe = each >= ' ' && each <= '~' && each != '"' && each != '\\' && each != '#';
      quoted.append(isSafe ? String.valueOf(each) : "\\u" + HexFormat.of().toHexDigits(each));
    }
    return quoted.append('"').toString();
  }
}
