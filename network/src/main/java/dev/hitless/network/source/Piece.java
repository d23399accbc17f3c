package dev.hitless.network.source;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Some whole lines of a network file: an item of a section, or what stands between items.
 *
 * @param name empty for a rule that has none, and for what is no item
 * @param groups those that an endpoint puts itself in
 * @param mentions the words by which a rule or a group selects endpoints
 * @param setsDefault whether it has a key that makes the file's replies tracked by default
 * @param usesDefault whether it is a rule that allows, and doesn't say what becomes of replies
 */
record Piece(
    String text,
    boolean isItem,
    String name,
    Author author,
    List<String> groups,
    List<String> mentions,
    boolean setsDefault,
    boolean usesDefault) {

  /** YAML takes a longer one only after a question mark. */
  private static final int LONGEST_PLAIN_KEY = 1_000;

  /** Who wrote an item last. A comment at the end of its line says so. */
  enum Author {
    FILE(""),
    EDIT("  # added by an edit"),
    EDIT_OVER_FILE("  # changed by an edit");

    final String comment;

    Author(String comment) {
      this.comment = comment;
    }

    static Author of(String lines) {
      String end = lines.stripTrailing();
      return Stream.of(EDIT, EDIT_OVER_FILE)
          .filter(each -> end.endsWith(each.comment.strip()))
          .findFirst()
          .orElse(FILE);
    }
  }

  static Piece between(String text) {
    return new Piece(text, false, "", Author.FILE, List.of(), List.of(), false, false);
  }

  /** An item in the lines that its file has for it. */
  static Piece of(Section section, YamlValue item, String text) {
    String name = item.name();
    item.effort().write(name.length());
    List<String> groups = List.of();
    var mentions = new ArrayList<String>();
    boolean setsDefault = false;
    boolean usesDefault = false;
    if (section == Section.ENDPOINTS) {
      var keys = item.entries();
      groups = keys.get("groups") instanceof YamlValue named ? wordsIn(named) : groups;
      setsDefault = keys.keySet().stream().anyMatch(ClauseReader.KEYS_THAT_TRACK::contains);
    } else if (section == Section.GROUPS) {
      mentions.addAll(wordsIn(item));
    } else if (section == Section.RULES) {
      name = item.find("name").map(YamlValue::text).orElse("");
      for (YamlValue verb : item.entries().values()) {
        if (verb.isMapping()) {
          Stream.concat(verb.find("from").stream(), verb.find("to").stream())
              .flatMap(
                  side -> side.isMapping() ? side.entries().values().stream() : Stream.of(side))
              .forEach(side -> mentions.addAll(wordsIn(side)));
          usesDefault |= verb.name().equals("allow") && verb.find("replies").isEmpty();
        }
      }
    }
    return new Piece(
        text, true, name, Author.of(text), groups, List.copyOf(mentions), setsDefault, usesDefault);
  }

  /** An item on one line, given its value in {@link FlowStyle}. */
  static String line(Section section, String indentation, String name, String value, Author by) {
    String key = FlowStyle.ofText(name);
    key = key.length() > LONGEST_PLAIN_KEY ? "? " + key + "\n" + indentation : key;
    String start = section == Section.RULES ? "- " : key + ": ";
    return indentation + start + value + by.comment + "\n";
  }

  private static List<String> wordsIn(YamlValue list) {
    return list.isMapping() ? List.of() : list.items().stream().map(YamlValue::text).toList();
  }

  /** Reads an item again. */
  YamlValue value() {
    YamlValue lines = YamlValue.parse(FileEdit.NAME, text);
    return lines.isList() ? lines.items().getFirst() : lines.entries().values().iterator().next();
  }

  boolean isEdited() {
    return author != Author.FILE;
  }

  boolean saysTheSameAs(Piece other) {
    return text.equals(other.text)
        || FlowStyle.sorted(value()).equals(FlowStyle.sorted(other.value()));
  }
}
