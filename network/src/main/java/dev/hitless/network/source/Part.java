package dev.hitless.network.source;

import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * One top-level key of a network file, with all lines up to the next.
 *
 * @param heading the key's line. For a key that is no {@link Section}, all lines of its value too
 * @param indentation that of its items
 */
record Part(String key, Piece heading, String indentation, List<Piece> pieces) {
  private static final String USUAL_INDENTATION = "  ";
  private static final Pattern FIRST_COMMENT = Pattern.compile("(?<![\\h\\n])[\\h\\n]++#");

  static Part empty(Section section) {
    return new Part(section.key(), headingOf(section, false), USUAL_INDENTATION, List.of());
  }

  /** A key that is no section, given its value in {@link FlowStyle}. */
  static Part of(String key, String value) {
    return new Part(key, Piece.between(FlowStyle.ofText(key) + ": " + value + "\n"), "", List.of());
  }

  private static Piece headingOf(Section section, boolean hasItems) {
    return Piece.between(
        section.key() + (hasItems ? ":\n" : section == Section.RULES ? ": []\n" : ": {}\n"));
  }

  boolean is(Section section) {
    return key.equals(section.key());
  }

  Stream<Piece> items() {
    return pieces.stream().filter(Piece::isItem);
  }

  /** The same section with other contents. */
  Part with(List<Piece> others) {
    boolean hasItems = others.stream().anyMatch(Piece::isItem);
    if (hasItems == items().findAny().isPresent()) {
      return new Part(key, heading, indentation, others);
    }
    Piece plain = headingOf(Section.withKey(key).orElseThrow(), hasItems);
    return new Part(key, plain, indentation, others).commented(heading.text());
  }

  /** Gives its heading of one line the comments of those lines, which held no item. */
  Part commented(String lines) {
    Matcher comments = FIRST_COMMENT.matcher(lines);
    if (!comments.find()) {
      return this;
    }
    String text = heading.text().stripTrailing() + lines.substring(comments.start());
    return new Part(
        key, Piece.between(text.endsWith("\n") ? text : text + "\n"), indentation, pieces);
  }
}
