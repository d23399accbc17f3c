package dev.hitless.network.source;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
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
  /** Line breaks that only YAML knows, and the marks of documents below the first key. */
  private static final Pattern ODD_LINES =
      Pattern.compile("(?m)[\\r\\x85\\u2028\\u2029\\x{feff}]|^(%|\\.\\.\\.|\\?)");

  private static final Pattern BEFORE_A_KEY = Pattern.compile(" +");
  private static final Pattern BEFORE_A_RULE = Pattern.compile(" *-[ \\t]+");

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
            && text.indexOf("\n---", reader.join(0, lineOf(root)).length()) < 0
            && isSelfContained(root.node());
    var parts = new ArrayList<Part>();
    parts.add(
        new Part("", Piece.between(keepsLines ? reader.join(0, lineOf(root)) : ""), "", List.of()));
    for (int index = 0; index < values.size(); index++) {
      int end = index + 1 < values.size() ? lineOf(values.get(index + 1)) : reader.lines.size();
      parts.add(keepsLines ? reader.part(values.get(index), end) : afresh(values.get(index)));
    }
    return parts;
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
    if (!isBlock(value)
        || value.isList() != (section.get() == Section.RULES)
        || !items.stream().allMatch(item -> beginsItsLine(section.get(), item))) {
      Part written = afresh(value);
      var pieces = new ArrayList<>(written.pieces());
      pieces.addAll(gap(last, end));
      return written.with(pieces);
    }
    var pieces = new ArrayList<Piece>();
    for (int index = 0; index < items.size(); index++) {
      int from = lineOf(items.get(index));
      int next = index + 1 < items.size() ? lineOf(items.get(index + 1)) : end;
      int until = endOfContents(from, next);
      pieces.add(Piece.of(section.get(), items.get(index), join(from, until)));
      pieces.addAll(gap(until, next));
    }
    String first = lines.get(lineOf(items.getFirst()));
    return new Part(
        value.name(),
        Piece.between(join(lineOf(value), lineOf(items.getFirst()))),
        " ".repeat(first.length() - first.stripLeading().length()),
        pieces);
  }

  private boolean beginsItsLine(Section section, YamlValue item) {
    String line = lines.get(lineOf(item));
    return section == Section.RULES
        ? BEFORE_A_RULE.matcher(line.substring(0, item.node().getStartMark().getColumn())).matches()
        : BEFORE_A_KEY.matcher(line).lookingAt() && !line.stripLeading().startsWith("?");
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

  private static Part afresh(YamlValue value) {
    Section section = Section.withKey(value.name()).orElse(null);
    if (section == null) {
      return Part.of(value.name(), FlowStyle.of(value));
    }
    Part empty = Part.empty(section);
    var pieces = new ArrayList<Piece>();
    for (YamlValue item : itemsOf(section, value)) {
      String line =
          Piece.line(
              section, empty.indentation(), item.name(), FlowStyle.of(item), Piece.Author.FILE);
      pieces.add(Piece.of(section, item, line));
    }
    return empty.with(pieces);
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
    return line.isBlank() || line.stripLeading().startsWith("#");
  }

  private List<Piece> gap(int from, int until) {
    return from == until ? List.of() : List.of(Piece.between(join(from, until)));
  }

  private String join(int from, int until) {
    return from == until ? "" : String.join("\n", lines.subList(from, until)) + "\n";
  }
}
