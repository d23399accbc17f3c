package dev.hitless.network.source;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Items to set in a network file, or to remove from it. */
public final class FileEdit {
  /** What messages call an edit's own text. */
  static final String NAME = "the edit";

  static final int LONGEST_NAME = 255;

  /**
   * @param value in {@link FlowStyle}; empty to remove the item
   * @param isFirst whether a rule goes above all others
   * @param before the rule above which it goes; empty if it stays where it is, or goes last
   */
  record Item(
      Section section, String name, Optional<String> value, boolean isFirst, String before) {
    static Item removing(Section section, String name) {
      return new Item(section, name, Optional.empty(), false, "");
    }

    static Item setting(Section section, String name, String value) {
      return new Item(section, name, Optional.of(value), false, "");
    }
  }

  private final List<Item> items;

  FileEdit(List<Item> items) {
    this.items = List.copyOf(items);
  }

  /**
   * Reads JSON such as {@code {"endpoints": {"vm-7": {...}, "vm-3": null}}}.
   *
   * @throws NetworkException if it has another form. Its items are judged only in their file
   */
  public static FileEdit parse(String json) {
    YamlValue root = YamlValue.parse(NAME, json);
    var items = new ArrayList<Item>();
    new YamlValue(NAME, root.line(), root.node(), root.effort())
        .withKeys(Stream.of(Section.values()).map(Section::key).toArray(String[]::new))
        .entries()
        .forEach(
            (key, named) ->
                named
                    .entries()
                    .values()
                    .forEach(each -> items.add(item(Section.withKey(key).orElseThrow(), each))));
    if (items.isEmpty()) {
      throw new NetworkException("the edit names no endpoint, subnet, group or rule");
    }
    return new FileEdit(items);
  }

  private static Item item(Section section, YamlValue value) {
    String name = value.name();
    if (value.isNothing() && !name.isEmpty()) {
      return Item.removing(section, name);
    } else if (!SelectionReader.isName(name) || name.length() > LONGEST_NAME) {
      throw new NetworkException(
          "no %s can be called \"%.80s\". Use a name like web-1"
              .formatted(section.singular(), name));
    } else if (section != Section.RULES) {
      return Item.setting(section, name, FlowStyle.of(value));
    }
    var keys = value.withKeys("allow", "deny", "name", "first", "before").entries();
    boolean isFirst =
        Optional.ofNullable(keys.remove("first")).filter(YamlValue::isTrue).isPresent();
    String before = Optional.ofNullable(keys.remove("before")).map(YamlValue::text).orElse("");
    if (keys.remove("name") instanceof YamlValue given && !given.text().equals(name)) {
      throw new NetworkException(
          "the rule %s has another name inside. Leave that out".formatted(name));
    } else if (isFirst && !before.isEmpty()) {
      throw new NetworkException("the rule %s has both first and before. Keep one".formatted(name));
    }
    var rule = new LinkedHashMap<String, YamlValue>();
    rule.put("name", YamlValue.parse(NAME, FlowStyle.ofText(name)));
    rule.putAll(keys);
    return new Item(section, name, Optional.of(FlowStyle.of(rule)), isFirst, before);
  }

  List<Item> items() {
    return items;
  }

  Set<String> namesSetIn(Section section) {
    return items.stream()
        .filter(each -> each.section() == section && each.value().isPresent())
        .map(Item::name)
        .collect(Collectors.toSet());
  }

  public boolean onlyRemovesEndpoints() {
    return items.stream()
        .allMatch(each -> each.section() == Section.ENDPOINTS && each.value().isEmpty());
  }

  /** The names of the endpoints that it sets or removes. */
  public List<String> endpoints() {
    return items.stream()
        .filter(each -> each.section() == Section.ENDPOINTS)
        .map(Item::name)
        .toList();
  }
}
