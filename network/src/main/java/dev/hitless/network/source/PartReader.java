package dev.hitless.network.source;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.yaml.snakeyaml.DumperOptions;
import org.yaml.snakeyaml.nodes.CollectionNode;
import org.yaml.snakeyaml.nodes.MappingNode;
import org.yaml.snakeyaml.nodes.Node;
import org.yaml.snakeyaml.nodes.SequenceNode;

/**
 * Cuts a network file into lines that can be replaced without disturbing the others. Where the
 * file's layout doesn't allow that, it is written afresh, and loses its comments.
 */
final class PartReader {
  /** The key of the part that holds the mark of the document's end, and what follows it. */
  static final String END = "...";

  /** Line breaks that only YAML knows, and keys that are written after a question mark. */
  private static final Pattern ODD_LINES =
      Pattern.compile("(?m)[\\r\\x85\\u2028\\u2029\\x{feff}]|^\\?");

  private static final Pattern END_OF_DOCUMENT = Pattern.compile("(---|\\.\\.\\.)(\\h|$)");

  // The parser takes a no-break space for an ordinary one.
  private static final Pattern INDENTATION = Pattern.compile("[ \\xa0]*+");
  private static final Pattern BEFORE_A_KEY = Pattern.compile("[ \\xa0]++(?!\\?)");
  private static final Pattern BEFORE_A_RULE = Pattern.compile("[ \\xa0]*+-(\\h|$)");
  private static final Pattern BLANK_OR_COMMENT = Pattern.compile("\\h*+(#|$)");

  private final List<String> lines;

  private PartReader(String text) {
    lines = text.lines().toList();
  }

  /** The first part has no key, and holds what stands above the first. */
  static List<Part> read(YamlValue root, String text) {
    var reader = new PartReader(text);
    List<YamlValue> values = List.copyOf(root.entries().values());
    boolean keepsLines =
        isBlock(root)
            && root.node().getStartMark().getColumn() == 0
            && !ODD_LINES.matcher(text).find()
            && isSelfContained(root.node());
    int last = reader.endOfDocument(lineOf(root));
    var parts = new ArrayList<Part>();
    parts.add(
        new Part("", Piece.between(keepsLines ? reader.join(0, lineOf(root)) : ""), "", List.of()));
    for (int index = 0; index < values.size(); index++) {
      int end = index + 1 < values.size() ? lineOf(values.get(index + 1)) : last;
      parts.add(
          keepsLines ? reader.part(values.get(index), end) : reader.afresh(values.get(index)));
    }
    if (keepsLines && last < reader.lines.size()) {
      parts.add(
          new Part(END, Piece.between(reader.join(last, reader.lines.size())), "", List.of()));
    }
    return parts;
  }

  private int endOfDocument(int start) {
    int end = start + 1;
    while (end < lines.size() && !END_OF_DOCUMENT.matcher(lines.get(end)).lookingAt()) {
      end++;
    }
    return end;
  }

  private static boolean isBlock(YamlValue value) {
    return value.node() instanceof CollectionNode<?> collection
        && collection.getFlowStyle() == DumperOptions.FlowStyle.BLOCK;
  }

  /** Whether no anchor or merge ties one line to another. */
  private static boolean isSelfContained(Node node) {
    return node.getAnchor() == null
        && switch (node) {
          case SequenceNode list -> list.getValue().stream().allMatch(PartReader::isSelfContained);
          case MappingNode mapping ->
              mapping.getValue().stream()
                  .allMatch(
                      each ->
                          !YamlValue.isMerge(each.getKeyNode())
                              && isSelfContained(each.getKeyNode())
                              && isSelfContained(each.getValueNode()));
          default -> true;
        };
  }

  private static int lineOf(YamlValue value) {
    return value.line().number() - 1;
  }

  private Part part(YamlValue value, int end) {
    int last = endOfContents(lineOf(value), end);
    Optional<Section> section = Section.withKey(value.name());
    if (section.isEmpty()) {
      return new Part(value.name(), Piece.between(join(lineOf(value), last)), "", gap(last, end));
    }
    List<YamlValue> items = itemsOf(section.get(), value);
    List<Integer> starts = items.stream().map(item -> firstLineOf(section.get(), item)).toList();
    if (!isBlock(value)
        || value.isList() != (section.get() == Section.RULES)
        || starts.stream().anyMatch(start -> start <= lineOf(value))) {
      Part written = afresh(value);
      var pieces = new ArrayList<>(written.pieces());
      pieces.addAll(gap(last, end));
      return written.with(pieces).commented(items.isEmpty() ? lines.get(lineOf(value)) : "");
    }
    var pieces = new ArrayList<Piece>();
    for (int index = 0; index < items.size(); index++) {
      int from = starts.get(index);
      int next = index + 1 < items.size() ? starts.get(index + 1) : end;
      int until = endOfContents(from, next);
      pieces.add(Piece.of(section.get(), items.get(index), join(from, until)));
      pieces.addAll(gap(until, next));
    }
    Matcher indentation = INDENTATION.matcher(lines.get(starts.getFirst()));
    return new Part(
        value.name(),
        Piece.between(join(lineOf(value), starts.getFirst())),
        " ".repeat(indentation.lookingAt() ? indentation.end() : 0),
        pieces);
  }

  /** That of its key or its dash; -1 if something else begins that line. */
  private int firstLineOf(Section section, YamlValue item) {
    int first = lineOf(item);
    if (section != Section.RULES) {
      return BEFORE_A_KEY.matcher(lines.get(first)).lookingAt() ? first : -1;
    } else if (!BEFORE_A_RULE.matcher(lines.get(first)).lookingAt()) {
      first = endOfContents(-1, first) - 1;
    }
    return first >= 0 && BEFORE_A_RULE.matcher(lines.get(first)).lookingAt() ? first : -1;
  }

  private static List<YamlValue> itemsOf(Section section, YamlValue value) {
    if (section == Section.GROUPS && !value.isMapping()) {
      YamlValue none = YamlValue.parse(FileEdit.NAME, "[]");
      var seen = new HashSet<String>();
      return value.items().stream()
          .filter(name -> seen.add(name.text()))
          .map(name -> new YamlValue(name.text(), name.line(), none.node(), name.effort()))
          .toList();
    }
    return section == Section.RULES || value.isNothing()
        ? value.items()
        : List.copyOf(value.entries().values());
  }

  private Part afresh(YamlValue value) {
    Section section = Section.withKey(value.name()).orElse(null);
    if (section == null) {
      return Part.of(value.name(), FlowStyle.of(value));
    }
    Part empty = Part.empty(section);
    var pieces = new ArrayList<Piece>();
    for (YamlValue item : itemsOf(section, value)) {
      String line =
          Piece.line(section, empty.indentation(), item.name(), FlowStyle.of(item), authorOf(item));
      pieces.add(Piece.of(section, item, line));
    }
    return empty.with(pieces);
  }

  /** An edit writes its item on one line. */
  private Piece.Author authorOf(YamlValue item) {
    return lineOf(item) < lines.size()
        ? Piece.Author.of(lines.get(lineOf(item)))
        : Piece.Author.FILE;
  }

  /** Comments and blank lines at the end belong to what follows. */
  private int endOfContents(int from, int end) {
    int last = end;
    while (last > from + 1 && isBlankOrComment(lines.get(last - 1))) {
      last--;
    }
    return last;
  }

  private static boolean isBlankOrComment(String line) {
    return BLANK_OR_COMMENT.matcher(line).lookingAt();
  }

  private List<Piece> gap(int from, int until) {
    return from == until ? List.of() : List.of(Piece.between(join(from, until)));
  }

  private String join(int from, int until) {
    return from == until ? "" : String.join("\n", lines.subList(from, until)) + "\n";
  }
}
